//! Walks canonical text. The text has been checked, so this only finds where things end.

/// A position in canonical text, which moves only forwards.
pub struct Cursor<'a> {
    text: &'a [u8],
    at: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        Self { text, at: 0 }
    }

    pub fn position(&self) -> usize {
        self.at
    }

    /// The text from an earlier position up to here.
    pub fn since(&self, start: usize) -> &'a [u8] {
        &self.text[start..self.at]
    }

    /// The first byte of the value that begins here, which tells its type.
    pub fn peek(&self) -> u8 {
        self.text[self.at]
    }

    /// Before an object, or after one of its values: moves to the next member's value, and returns
    /// that member's name. After the last member it leaves the object, and returns `None`.
    #[inline(always)]
    pub fn next_name(&mut self) -> Option<&'a [u8]> {
        let mut mark = self.next();
        if mark == b'{' && self.peek() == b'}' {
            mark = self.next();
        }
        if mark == b'}' {
            return None;
        }
        self.at += 1;
        let start = self.at;
        self.leave_string();
        let name = &self.text[start..self.at - 1];
        self.at += 1;
        Some(name)
    }

    /// Moves past the value of a member, and returns it.
    #[inline(always)]
    pub fn value(&mut self) -> &'a [u8] {
        let start = self.at;
        match self.next() {
            b'"' => self.leave_string(),
            b'{' | b'[' => self.leave_container(),
            _ => {
                while !matches!(self.peek(), b',' | b'}') {
                    self.at += 1;
                }
            }
        }
        self.since(start)
    }

    #[inline(always)]
    fn leave_string(&mut self) {
        loop {
            self.at = end_of_plain(self.text, self.at);
            if self.next() == b'"' {
                return;
            }
            // A backslash, and the byte that it escapes.
            self.at += 1;
        }
    }

    fn leave_container(&mut self) {
        let mut depth = 1;
        while depth > 0 {
            let byte = self.next();
            if byte == b'"' {
                self.leave_string();
            }
            // Arithmetic and not branches, which a client could make unpredictable.
            depth +=
                i32::from(matches!(byte, b'{' | b'[')) - i32::from(matches!(byte, b'}' | b']'));
        }
    }

    #[inline(always)]
    fn next(&mut self) -> u8 {
        self.at += 1;
        self.text[self.at - 1]
    }
}

/// The position of the next quote, backslash or control character, or else the length of the text.
/// Most of a typical document is plain text in strings, so this looks at eight bytes at a time.
#[inline(always)]
pub fn end_of_plain(text: &[u8], mut at: usize) -> usize {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    // Sets the top bit of the first byte that is below `limit`, and of no byte before it.
    let below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word & (ONES << 7);
    while let Some(bytes) = text[at..].first_chunk() {
        let word = u64::from_le_bytes(*bytes);
        let equal = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
        let found = equal(b'"') | equal(b'\\') | below(word, 0x20);
        if found != 0 {
            return at + found.trailing_zeros() as usize / 8;
        }
        at += 8;
    }
    at + text[at..].iter().take_while(|byte| !matches!(byte, b'"' | b'\\' | ..0x20)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_end_at_no_mark_inside_a_string() {
        let mut cursor = Cursor::new(br#"{"":{},"a\"}":["]\\",{"b":1}],"c":-1e5}"#);
        let mut next = || cursor.next_name().map(|name| (name, cursor.value()));
        assert_eq!(next(), Some((&b""[..], &b"{}"[..])));
        assert_eq!(next(), Some((&br#"a\"}"#[..], &br#"["]\\",{"b":1}]"#[..])));
        assert_eq!(next(), Some((&b"c"[..], &b"-1e5"[..])));
        assert_eq!(next(), None);
    }

    #[test]
    fn plain_text_ends_at_exactly_the_special_bytes_wherever_they_are() {
        for byte in 0..=u8::MAX {
            for at in 0..19 {
                let mut text = [b'#'; 19];
                text[at] = byte;
                let is_special = byte == b'"' || byte == b'\\' || byte < 0x20;
                assert_eq!(end_of_plain(&text, 0), if is_special { at } else { 19 });
            }
        }
    }
}
