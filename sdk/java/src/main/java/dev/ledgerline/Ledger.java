package dev.ledgerline;

import static dev.ledgerline.Texts.whole;

import dev.ledgerline.v1.Answer;
import dev.ledgerline.v1.BalanceBefore;
import dev.ledgerline.v1.Entries;
import dev.ledgerline.v1.LedgerOpen;
import dev.ledgerline.v1.LedgerTransfer;
import java.util.OptionalLong;

/** A ledger: accounts, and transfers that never change once made. */
public record Ledger(String name) {
  /** Opens an account at 0. It fails if the account exists. */
  public Op open(String account) {
    return open(account, AccountTerms.PLAIN);
  }

  /** Opens an account at 0, on these terms. */
  public Op open(String account, AccountTerms terms) {
    LedgerOpen.Builder open = LedgerOpen.newBuilder().setAccount(whole(account));
    open.setOverdraft(terms.overdraft()).setExistOk(terms.existOk());
    terms.currency().map(Texts::whole).ifPresent(open::setCurrency);
    return new Op(Op.in(name).setOpen(open).build());
  }

  /**
   * Opens an account whose balance may fall below 0. Money enters the ledger from such accounts.
   */
  public Op openWithOverdraft(String account) {
    return open(account, AccountTerms.PLAIN.withOverdraft());
  }

  /** Moves a positive amount from one account to another. */
  public Op transfer(String from, String to, long amount) {
    return moving(from, to, LedgerTransfer.newBuilder().setAmount(amount));
  }

  /** Moves an amount, with a note on both entries. */
  public Op transfer(String from, String to, long amount, String memo) {
    return moving(from, to, LedgerTransfer.newBuilder().setAmount(amount).setMemo(whole(memo)));
  }

  /** Asks for an account's balance. The answer is empty if it was never opened. */
  public Read<OptionalLong> balance(String account) {
    return new Read<>(Read.in(name).setBalance(whole(account)).build(), Ledger::balanceIn);
  }

  /** Asks for the sum of an account's entries below a timestamp of any age. */
  public Read<OptionalLong> balanceBefore(String account, Timestamp before) {
    var query = BalanceBefore.newBuilder().setAccount(whole(account)).setBefore(before.bits());
    return new Read<>(Read.in(name).setBalanceBefore(query).build(), Ledger::balanceIn);
  }

  /** Asks for an account's history, oldest first. */
  public Scan<Entry> entries(String account) {
    return new Scan<>(
        range -> {
          Entries.Builder scan = Entries.newBuilder().setAccount(whole(account));
          scan.setLimit(range.limit()).setReverse(range.reverse());
          range.after().ifPresent(scan::setAfter);
          range.before().ifPresent(scan::setBefore);
          return new Read<>(
              Read.in(name).setEntries(scan).build(),
              answer ->
                  Page.of(
                      answer.getEntries().getItemsList(),
                      Entry::of,
                      answer.getEntries().getNext()));
        });
  }

  /** Asks for a part of the accounts, without their entries, as {@link Kv#rows} does. */
  public Scan<Account> rows(int part, int parts) {
    return Scan.ofStore(name, part, parts, Account::of);
  }

  private static OptionalLong balanceIn(Answer answer) {
    return answer.getBalance().hasBalance()
        ? OptionalLong.of(answer.getBalance().getBalance())
        : OptionalLong.empty();
  }

  private Op moving(String from, String to, LedgerTransfer.Builder transfer) {
    return new Op(Op.in(name).setTransfer(transfer.setFrom(whole(from)).setTo(whole(to))).build());
  }
}
