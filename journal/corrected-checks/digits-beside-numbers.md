# Checks that compared a whole answer, which now has more fields

Answers gained `balance_text`, `amount_text` and `value_text`, so three checks of whole objects had to change.

| check | change | why it is as strict |
|---|---|---|
| `accounts_and_transfers` in `crates/cli/tests/cluster/http.rs` | It expects the new strings too. | It still compares whole objects, for the same four accounts and the same entry. |
| `read_shows_each_type_of_store_and_no_control_characters` in `client_commands.rs` beside it | Likewise. | Likewise. |
| `testing/independent/client.py` | It drops such a string from an answer before recording it, if the string spells the number beside it. | The model still compares whole answers. A string that differs is left in, and fails that comparison. |

**An independent check** read the three changes and found them as strict. The recorder does not notice a string that is missing, but the first two checks do.
