# A census of open accounts

**Why the check was wrong.** The census in `testing/chaos` read the entries of every account that a transaction had named, even one that was never opened. That read [is now rejected](../bugs/wrong-question-finds-nothing.md).

**The change.** It reads the balance first, and the entries if there is one.

**As strict?** Nearly. Every balance and every open account's entries are still checked. An entry in an account with no balance would now go unread, but the transfer's other leg is read.

**Review.** It awaits review.
