"""What every client does while nothing fails."""

import json
import time
import uuid

import pytest

from drivers import finish
from steps import LEAST, MOST, add, balance, on_key, open_account, transfer


def committed(answer):
    assert answer["outcome"] == "committed", answer
    return answer["timestamp"]


def aborted(reason, op=-1):
    return {"outcome": "aborted", "reason": reason, "op": op}


def test_ids_are_fresh_uuids_of_version_7(driver):
    before = time.time()
    ids = {uuid.UUID(driver.new_id()) for _ in range(200)}
    assert len(ids) == 200
    assert all(
        id.version == 7 and before - 1 < (id.int >> 80) / 1000 < time.time() + 1 for id in ids
    )


def test_a_checkout_commits_whole_and_a_second_for_its_seat_changes_nothing(driver, name):
    buyer = f"{name}-buyer"
    committed(driver.commit(open_account(buyer, overdraft=True), open_account(name)))

    def checkout(order):
        return driver.commit(
            transfer(buyer, name, 4500),
            on_key("kv.put", name, "12", "absent", value=order),
            on_key("doc.put", name, order, "absent", body='{"seats":["A12"]}'),
        )

    at = committed(checkout("first"))
    assert checkout("second") == aborted("condition_failed", 1)
    assert driver.commit(transfer(name, buyer, 4501)) == aborted("insufficient_funds", 0)
    assert driver.read(
        on_key("kv.get", name, "12"),
        on_key("kv.get", name, "13"),
        on_key("doc.get", name, "first"),
        on_key("doc.get", name, "second"),
        balance(name),
        balance(f"{name}-never-opened"),
    ) == [
        {"key": "12", "text": "first", "version": at},
        None,
        {"key": "first", "body": '{"seats":["A12"]}', "version": at},
        None,
        "4500",
        None,
    ]


def test_each_condition_holds_only_when_it_should(driver, name):
    at = committed(
        driver.commit(
            on_key("kv.put", name, "text", value="5"),
            add(name, "counter", 5),
            on_key("doc.put", name, "document", body='{"a":1.0}'),
        )
    )
    for op, key, holds, fails in [
        ("kv.check", "text", ["present"], ["absent"]),
        ("kv.check", "none", ["absent"], ["present"]),
        ("kv.check", "text", ["text", 5], ["counter", 5]),
        ("kv.check", "counter", ["counter", 5], ["text", 5]),
        ("doc.check", "document", ["document", '{"a":1.0}'], ["document", '{"a":1}']),
        ("kv.delete", "text", ["version", at], ["version", f"{int(at, 16) - 1:016x}"]),
        ("doc.delete", "document", ["version", at], ["absent"]),
    ]:
        assert driver.commit(on_key(op, name, key, *fails)) == aborted("condition_failed", 0)
        committed(driver.commit(on_key(op, name, key, *holds)))
    gets = on_key("kv.get", name, "text"), on_key("doc.get", name, "document")
    assert driver.read(*gets) == [None, None]
    assert all(driver.read(*gets, snapshot=at))


def test_empty_values_and_bounds_of_zero_are_not_taken_for_absent(driver, name):
    ops = on_key("kv.put", name, "a", value=""), add(name, "b", 0), open_account(name)
    committed(driver.commit(*ops, on_key("doc.put", name, "c", body="null")))
    gets = on_key("kv.get", name, "a"), on_key("kv.get", name, "b"), on_key("doc.get", name, "c")
    text, counter, document, money = driver.read(*gets, balance(name))
    assert (text["text"], counter["counter"], document["body"], money) == ("", "0", "null", "0")
    assert driver.commit(add(name, "b", -1, least=0)) == aborted("out_of_bounds", 0)
    assert driver.commit(add(name, "b", 1, most=0)) == aborted("out_of_bounds", 0)


@pytest.mark.parametrize("amount", [2**53 + 1, 10**18 + 50, MOST])
def test_amounts_and_counters_keep_all_64_bits(driver, name, amount):
    bank = f"{name}-bank"
    done = driver.commit(
        open_account(bank, overdraft=True),
        open_account(name),
        transfer(bank, name, amount),
        add(name, "up", amount, amount, amount),
        add(name, "down", LEAST),
    )
    at = committed(done)
    assert driver.read(balance(name), balance(bank)) == [str(amount), str(-amount)]
    counters = driver.read(on_key("kv.get", name, "up"), on_key("kv.get", name, "down"))
    assert [it["counter"] for it in counters] == [str(amount), str(LEAST)]
    entries = driver.call("scan", reads=[{"op": "ledger.entries", "account": bank, "limit": 9}])
    assert entries["results"] == [[done["id"], at, str(-amount), name, "a memo"]]
    nearly = on_key("kv.check", name, "up", "counter", amount - 1)
    assert driver.commit(nearly) == aborted("condition_failed", 0)


def test_an_id_with_other_variant_bits_is_read_back_everywhere(driver, auditor, name):
    id, bank = auditor.new_id(), f"{name}/bank"
    id = f"{id[:19]}3{id[20:]}"
    start = committed(driver.commit(open_account(name), open_account(bank, True)))
    committed(driver.commit(transfer(bank, name, 1), id=id))
    assert driver.call("lookup", id=id)["id"] == id
    entries = driver.call("scan", reads=[{"op": "ledger.entries", "account": name, "limit": 9}])
    assert [it[0] for it in entries["results"]] == [id]
    assert driver.call("changes", snapshot=start, id=id)["results"][-1] == [id, 1]


def test_a_document_that_is_read_and_written_back_keeps_every_digit_and_member(driver, name):
    numbers = f"[19.90,1.0,1e3,1E+400,-0,0.10000000000000000001,{2**53 + 1},{10**21},{'7' * 5000}]"
    body = (
        '{"__proto__":{"a":1.50},"count":%d,"fake":{"isLosslessNumber":true,"rawJSON":"1"},'
        f'"numbers":{numbers},"text":"1.0 \\" <2.50> \\\\","toJSON":null}}'
    )
    committed(driver.commit(on_key("doc.put", name, "d", body=body % 0)))
    assert driver.call("count", partition=name, key="d", most=9)["value"] == 1
    assert driver.read(on_key("doc.get", name, "d"))[0]["body"] == body % 1


def test_text_is_kept_byte_for_byte(driver, name):
    text = "\ufeff é e\u0301 \U0001f3ab \0 \n \u2028 \"'\\ %s ../"
    patch = json.dumps({text: text}, ensure_ascii=False)
    ops = on_key("kv.put", name, text, value=text), on_key("doc.patch", name, text, body=patch)
    committed(driver.commit(*ops))
    [item] = driver.call("scan", reads=[{"op": "kv.scan", "partition": name, "limit": 9}])[
        "results"
    ]
    assert (item["key"], item["text"]) == (text, text)
    assert json.loads(driver.read(on_key("doc.get", name, text))[0]["body"]) == {text: text}


def test_half_a_surrogate_pair_is_refused_and_not_respelt(language, driver, name):
    if language in ("rust", "go"):
        pytest.skip("its strings are UTF-8")
    assert driver.commit(on_key("kv.put", name, "\ud83c", value=""))["outcome"] != "committed"
    scan = {"op": "kv.scan", "partition": name, "limit": 9}
    assert driver.call("scan", reads=[scan]) == {"results": []}


def test_a_scan_gives_every_page_as_of_its_first(driver, name):
    keys = [f"{n:02}" for n in range(25)]
    committed(driver.commit(*(on_key("kv.put", name, key, value="") for key in keys)))
    meanwhile = [on_key("kv.delete", name, "20"), on_key("kv.put", name, "99", value="")]
    scan = {"op": "kv.scan", "partition": name, "limit": 4}
    assert [it["key"] for it in driver.call("scan", reads=[scan], ops=meanwhile)["results"]] == keys
    assert driver.read(on_key("kv.get", name, "20")) == [None]


def test_a_scan_goes_on_after_an_empty_page(driver, name):
    # A page ends after a mebibyte of rows, whether or not they match.
    filler = json.dumps({"paid": False, "filler": "x" * 200_000})
    ops = [on_key("doc.put", name, f"{n:02}", body=filler) for n in range(12)]
    committed(driver.commit(*ops, on_key("doc.put", name, "last", body='{"paid":true}')))
    scan = {"op": "doc.scan", "partition": name, "where": '{"paid":true}', "limit": 5}
    assert [it["key"] for it in driver.call("scan", reads=[scan])["results"]] == ["last"]


def test_an_answer_may_be_larger_than_a_request(driver, name):
    keys, text = list("abcdefghijkl"), "x" * 250_000
    committed(driver.commit(*(on_key("kv.put", name, key, value=text) for key in keys)))
    committed(driver.commit(*(on_key("doc.put", name, key, body=f'"{text}"') for key in keys)))
    results = driver.read(*(on_key(op, name, key) for op in ("kv.get", "doc.get") for key in keys))
    assert [text in (it.get("text") or it["body"]) for it in results] == [True] * 24


def test_an_id_has_one_outcome(driver, name):
    id = driver.new_id()
    assert driver.call("lookup", id=id)["outcome"] == "unknown"
    first = driver.commit(add(name, "n", 1), id=id)
    assert (first["outcome"], first["id"]) == ("committed", id)
    assert driver.commit(add(name, "n", 1), id=id) == first
    assert driver.commit(add(name, "n", 2), id=id) == {"outcome": "rejected", "field": "id"}
    assert driver.call("lookup", id=id) == driver.call("resolve", id=id) == first
    assert driver.read(on_key("kv.get", name, "n"))[0]["counter"] == "1"


def test_a_resolved_id_can_never_commit(driver, name):
    id = driver.new_id()
    assert driver.call("resolve", id=id) == aborted("cancelled")
    assert driver.commit(add(name, "n", 1), id=id) == aborted("cancelled")
    assert driver.read(on_key("kv.get", name, "n")) == [None]


def test_an_expired_id_is_not_called_aborted(language, driver, name):
    two_days_ago = int(1000 * (time.time() - 2 * 86_400))
    id = str(uuid.UUID(int=two_days_ago << 80 | uuid.UUID(driver.new_id()).int % 2**80))
    # Rust's error has a variant for just this, which says that the outcome is no longer known.
    expected = "rejected" if language == "rust" else "unknown"
    assert driver.commit(add(name, "n", 1), id=id)["outcome"] == expected
    assert driver.call("resolve", id=id)["outcome"] == expected


def test_bad_input_is_rejected_and_harms_no_call_beside_it(driver, name):
    huge = [on_key("kv.put", name, str(n), value="x" * 250_000) for n in range(20)]
    good = [driver.start("commit", ops=[add(name, "n", 1)]) for _ in range(20)]
    bad = [driver.start("commit", ops=ops) for ops in ([transfer("a", "b", 0)], huge)]
    good += [driver.start("commit", ops=[add(name, "n", 1)]) for _ in range(20)]
    assert finish(bad[0]) == {"outcome": "rejected", "field": "ops[0].amount"}
    assert finish(bad[1])["outcome"] == "rejected"
    assert len({committed(finish(it)) for it in good}) == 40


def test_an_interactive_transaction_runs_again_after_a_conflict(driver, name):
    committed(driver.commit(on_key("doc.put", name, "d", body='{"count":0}')))
    meanwhile = [on_key("doc.put", name, "d", body='{"count":10}')]
    assert driver.call("count", partition=name, key="d", most=99, ops=meanwhile)["value"] == 11


def test_it_runs_again_though_its_body_has_wrapped_the_conflict(driver, name):
    committed(driver.commit(on_key("doc.put", name, "d", body='{"count":0}')))
    meanwhile = [on_key("doc.put", name, "d", body='{"count":10}')]
    answer = driver.call("count", partition=name, key="d", most=99, ops=meanwhile, wrapped=True)
    assert answer.get("value") == 11, answer


def test_racing_interactive_transactions_lose_no_update(driver, name):
    committed(driver.commit(on_key("doc.put", name, "d", body='{"count":0}')))
    racers = [driver.start("count", partition=name, key="d", most=10) for _ in range(12)]
    answers = list(map(finish, racers))
    assert sorted(it["value"] for it in answers if "value" in it) == list(range(1, 11))
    assert [it["outcome"] for it in answers].count("sold out") == 2


@pytest.mark.parametrize("most", [1, 9], ids=["its body then fails", "its body writes again"])
def test_a_saved_id_makes_an_interactive_transaction_happen_once(driver, name, most):
    committed(driver.commit(on_key("doc.put", name, "d", body='{"count":0}')))
    id = driver.new_id()
    answers = [driver.call("count", partition=name, key="d", most=most, id=id) for _ in range(2)]
    assert [(it["outcome"], it["value"]) for it in answers] == [
        ("committed", 1),
        ("committed", None),
    ]
    assert driver.read(on_key("doc.get", name, "d"))[0]["body"] == '{"count":1}'


def test_a_saved_id_is_used_up_by_a_conflict_or_a_body_that_fails(driver, name):
    committed(driver.commit(on_key("doc.put", name, "d", body='{"count":0}')))
    first, second = driver.new_id(), driver.new_id()
    meanwhile = [on_key("doc.put", name, "d", body='{"count":10}')]
    answer = driver.call("count", partition=name, key="d", most=99, ops=meanwhile, id=first)
    assert (answer["outcome"], answer["reason"]) == ("aborted", "conflict")
    assert driver.call("count", partition=name, key="d", most=0, id=second) == {
        "outcome": "sold out"
    }
    assert driver.call("lookup", id=second) == aborted("cancelled")
