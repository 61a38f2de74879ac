//! Turns a shard's answers into protobuf, and a page of keys and values without building its items.
//!
//! A seat map has hundreds of short items. To decode each, and then to measure it once for every message
//! that encloses it, costs several times as much as the rest of the read. See `journal/a-flood-of-reads.md`.

use ledgerline_model::{Answer, Timestamp, kv};
use ledgerline_proto::page::{ItemPage, split_short};
use ledgerline_proto::pb::{self, answer::Kind};
use ledgerline_protocol::{Gathered, codec::decode_first};

/// How the codec begins an [`Answer::Values`], and a [`kv::Value::Text`].
const VALUES: u8 = 1;
const TEXT: u8 = 0;
/// How much longer a short item is in protobuf.
const ITEM_GROWTH: usize = 6;

/// `None` wherever [`Gathered::decode`] gives that.
pub fn read_response(gathered: Gathered) -> Option<pb::ReadResponse> {
    let (snapshot, stale) = (gathered.snapshot().0, gathered.is_stale());
    let results = gathered.results(split_answer)?;
    Some(pb::ReadResponse { snapshot, results, stale, warnings: Vec::new() })
}

fn split_answer(bytes: &[u8]) -> Option<(pb::Answer, &[u8])> {
    let [VALUES, rest @ ..] = bytes else {
        return decode_first::<Answer>(bytes).ok().map(|(answer, rest)| (answer.into(), rest));
    };
    let (count, mut rest) = decode_first::<usize>(rest).ok()?;
    let mut page = ItemPage::with_capacity(room_for(count, rest.len()));
    for _ in 0..count {
        if let Some((key, text, version, after)) = split_short_item(rest) {
            page.push_text(key, text, version)?;
            rest = after;
        } else {
            let (item, after) = decode_first::<kv::Item>(rest).ok()?;
            page.push(&item);
            rest = after;
        }
    }
    (page.next, rest) = decode_first(rest).ok()?;
    Some((pb::Answer { kind: Some(Kind::KvScan(page)) }, rest))
}

/// The count may be a lie, and the bytes may hold many more pages.
fn room_for(items: usize, bytes: usize) -> usize {
    let items = items.min(bytes / size_of::<Timestamp>());
    bytes.min(items * size_of::<kv::Item>()) + items * ITEM_GROWTH
}

/// An item whose key and text are each under 128 bytes long, and what follows it.
#[inline]
#[allow(clippy::type_complexity)]
fn split_short_item(bytes: &[u8]) -> Option<(&[u8], &[u8], Timestamp, &[u8])> {
    let (key, rest) = split_short(bytes)?;
    let (text, rest) = split_short(rest.strip_prefix(&[TEXT])?)?;
    let (version, rest) = rest.split_first_chunk()?;
    Some((key, text, Timestamp(u64::from_be_bytes(*version)), rest))
}

#[cfg(test)]
mod tests {
    use ledgerline_model::Page;
    use ledgerline_protocol::{Readings, codec};
    use prost::Message;

    use super::*;

    /// Two pages with another answer between them.
    fn answers(text_bytes: usize) -> Vec<u8> {
        let text = "x".repeat(text_bytes);
        let item = |key: &str, value| kv::Item { key: key.into(), value, version: Timestamp(258) };
        let items = vec![
            item("é", text.clone().into()),
            item("n", (-300).into()),
            item(&text, String::from("ü").into()),
        ];
        let answers = [
            Answer::Values(Page { items, next: Some("n".into()) }),
            Answer::Balance(Some(7)),
            Answer::Values(Page { items: Vec::new(), next: None }),
        ];
        answers.iter().flat_map(codec::encode).collect()
    }

    /// Returns whether they make a response.
    fn compare_with_the_model(answers: &[u8]) -> bool {
        let mut gathered = Gathered::new(Timestamp(9));
        let answers = answers.to_vec().into();
        gathered.add(vec![2, 0, 1], Readings { answers, stale: true, has_entries: false });
        let expected = gathered.clone().decode().map(pb::ReadResponse::from);
        let [expected, found] = [expected, read_response(gathered)]
            .map(|it| Some(it?.encode_length_delimited_to_vec()));
        assert_eq!(found, expected);
        found.is_some()
    }

    #[test]
    fn items_of_any_length_give_the_bytes_that_the_models_would() {
        assert!((0..300).all(|text_bytes| compare_with_the_model(&answers(text_bytes))));
    }

    #[test]
    fn every_change_of_one_byte_is_passed_on_or_refused_as_by_the_model() {
        let whole = answers(3);
        for place in 0..whole.len() {
            assert!(!compare_with_the_model(&whole[..place]));
            for byte in 0..=u8::MAX {
                let mut bytes = whole.clone();
                bytes[place] = byte;
                compare_with_the_model(&bytes);
            }
        }
    }
}
