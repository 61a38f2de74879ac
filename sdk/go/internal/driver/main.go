// The conformance suite's driver of the Go client. sdk/conformance/README.md has its protocol.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/google/uuid"

	"ledgerline"
)

const (
	seats    = ledgerline.KV("seats")
	payments = ledgerline.Ledger("payments")
	orders   = ledgerline.Documents("orders")
)

type request struct {
	N                    int
	Call                 string
	ID                   *uuid.UUID
	Ops, Reads           []step
	Snapshot             *ledgerline.Timestamp
	Partition, Key, Sale string
	Most                 int64
	UnixMs               int64 `json:"unix_ms"`
	Callers              int
	Limit                uint32
	TimeoutMs            int `json:"timeout_ms"`
	CancelAfterMs        int `json:"cancel_after_ms"`
	ForMs                int `json:"for_ms"`
	DSN, Finisher        string
	Traceparent          string
	SQL                  []string
	Placed, Wrapped      bool
}

// A step is an operation or a read.
type step struct {
	Op, Partition, Key, Value, Body, Account, From, To, Memo, Where, If, Operand, State string

	Amount, Delta             int64  `json:",string"`
	Min, Max                  *int64 `json:",string"`
	Overdraft, Reverse, Dated bool
	Currency, After, Before   string
	ExistOK                   bool `json:"exist_ok"`
	AfterMs                   int  `json:"after_ms"`
	Ops                       []step
	Limit                     uint32
	Count                     int
	Field                     string
	ListIn                    *int `json:"list_in"`
	ReleaseIn                 *int `json:"release_in"`
}

type answer map[string]any

var errSoldOut = errors.New("sold out")

func main() {
	client, err := ledgerline.New(ledgerline.Config{})
	if err != nil {
		log.Fatal(err)
	}
	var printing sync.Mutex
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var r request
		if err := input.Decode(&r); err != nil {
			log.Fatal(err)
		}
		go func() {
			traced := ledgerline.WithTraceparent(context.Background(), r.Traceparent)
			ctx, cancel := context.WithTimeout(traced, milliseconds(r.TimeoutMs))
			defer cancel()
			if r.CancelAfterMs > 0 {
				time.AfterFunc(milliseconds(r.CancelAfterMs), cancel)
			}
			said, err := perform(ctx, client, r)
			if err != nil {
				said = failure(err)
			}
			if e, ok := errors.AsType[*ledgerline.AbortedError](err); ok && r.Placed {
				said["at"] = answer{"store": e.At.Store, "shard": e.At.Shard, "partition": e.At.Partition, "key": e.At.Key}
			}
			said["n"] = r.N
			printing.Lock()
			defer printing.Unlock()
			_ = json.NewEncoder(os.Stdout).Encode(said)
		}()
	}
	_ = client.Close()
}

func changes(ctx context.Context, client *ledgerline.Client, r request) (answer, error) {
	var heard [][]any
	feed := client.Changes(ctx, *r.Snapshot)
	if r.Partition != "" {
		feed = client.ChangesWithin(ctx, *r.Snapshot, r.Partition)
	}
	for page, err := range feed {
		if err != nil {
			return nil, err
		}
		for _, it := range page.Transactions {
			if heard = append(heard, []any{it.ID, len(it.Ops)}); it.ID == *r.ID {
				return answer{"results": heard}, nil
			}
		}
	}
	panic("the feed ends only with an error")
}

func export(ctx context.Context, at ledgerline.Snapshot, store string, limit uint32) (answer, error) {
	switch store {
	case "seats":
		return rows(ctx, at, limit, seats.Rows, func(it ledgerline.Row[ledgerline.Item]) []any {
			if it.Item.IsCounter {
				it.Item.Text = fmt.Sprint(it.Item.Counter)
			}
			return []any{it.Partition, it.Item.Key, it.Item.Text, it.Item.Version}
		})
	case "orders":
		return rows(ctx, at, limit, orders.Rows, func(it ledgerline.Row[ledgerline.Document]) []any {
			return []any{it.Partition, it.Item.Key, string(it.Item.Body), it.Item.Version}
		})
	}
	return rows(ctx, at, limit, payments.Rows, func(it ledgerline.Account) []any {
		return []any{it.Name, it.Currency, fmt.Sprint(it.Balance), it.Overdraft}
	})
}

func rows[T any](
	ctx context.Context, at ledgerline.Snapshot, limit uint32,
	scan func(part, parts uint32) ledgerline.Scan[T], show func(T) []any,
) (answer, error) {
	var found [][]any
	for part := range uint32(3) {
		for row, err := range scan(part, 3).Limit(limit).All(ctx, at) {
			if err != nil {
				return nil, err
			}
			found = append(found, show(row))
		}
	}
	return answer{"results": found}, nil
}

func perform(ctx context.Context, client *ledgerline.Client, r request) (answer, error) {
	switch r.Call {
	case "new_id":
		return answer{"id": client.NewID()}, nil
	case "commit":
		if r.ID != nil {
			return outcome(client.CommitWithID(ctx, *r.ID, ops(r)...))
		}
		return outcome(client.Commit(ctx, ops(r)...))
	case "lookup":
		return outcome(client.Lookup(ctx, *r.ID))
	case "resolve":
		return outcome(client.Resolve(ctx, *r.ID))
	case "read":
		return read(ctx, client, r)
	case "timestamp_at":
		timestamp, err := client.TimestampAt(ctx, time.UnixMilli(r.UnixMs))
		return answer{"timestamp": timestamp}, err
	case "scan":
		switch s := r.Reads[0]; s.Op {
		case "timer.scan":
			state := map[string]ledgerline.TimerState{"pending": ledgerline.PendingTimers, "failed": ledgerline.FailedTimers}[s.State]
			if s.Partition == "" {
				return scan(ctx, client, r, seats.AllTimers(state))
			}
			return scan(ctx, client, r, seats.Timers(s.Partition, state))
		case "kv.scan":
			return scan(ctx, client, r, seats.Scan(s.Partition))
		case "doc.scan":
			return scan(ctx, client, r, orders.ScanWhere(s.Partition, json.RawMessage(s.Where)))
		default:
			return scan(ctx, client, r, payments.Entries(s.Account))
		}
	case "pin":
		if r.Snapshot != nil {
			return answer{"snapshot": r.Snapshot}, client.At(*r.Snapshot).Pin(ctx, r.Key, milliseconds(r.ForMs))
		}
		snapshot, err := client.Pin(ctx, r.Key, milliseconds(r.ForMs))
		return answer{"snapshot": snapshot}, err
	case "unpin":
		return answer{}, client.Unpin(ctx, r.Key)
	case "rows":
		return export(ctx, client.At(*r.Snapshot), r.Key, r.Limit)
	case "changes":
		return changes(ctx, client, r)
	case "stray":
		return stray(ctx, client, r)
	case "body":
		return body(ctx, client, r)
	case "postgres":
		return withSQL(ctx, client, r)
	case "count":
		return count(ctx, client, r)
	default:
		return sell(client, r), nil
	}
}

func outcome(committed ledgerline.Committed, err error) (answer, error) {
	said := answer{"outcome": "committed", "id": committed.ID, "timestamp": committed.Timestamp}
	if claimed := committed.Claimed(); claimed != nil {
		said["claimed"] = claimed
	}
	return said, err
}

func failure(err error) answer {
	// Unknown comes last, so that the suite notices if it passes for any of the others.
	if e, ok := errors.AsType[*ledgerline.AbortedError](err); ok {
		return answer{"outcome": "aborted", "reason": e.Reason, "op": e.Op}
	} else if e, ok := errors.AsType[*ledgerline.RejectedError](err); ok {
		return answer{"outcome": "rejected", "field": e.Field}
	} else if e, ok := errors.AsType[*ledgerline.UnavailableError](err); ok {
		return answer{"outcome": "unavailable", "detail": e.Error()}
	} else if e, ok := errors.AsType[*ledgerline.UnknownError](err); ok {
		return answer{"outcome": "unknown", "id": e.ID, "detail": e.Error()}
	}
	return answer{"outcome": err.Error()}
}

func ops(r request) (all []ledgerline.Op) {
	for _, s := range r.Ops {
		terms := ledgerline.AccountOptions{Overdraft: s.Overdraft, Currency: s.Currency, ExistOK: s.ExistOK}
		op := map[string]ledgerline.Op{
			"timer.set":       seats.SetTimer(s.Partition, s.Key, milliseconds(s.AfterMs), ops(request{Ops: s.Ops})...),
			"timer.cancel":    seats.CancelTimer(s.Partition, s.Key),
			"kv.put":          seats.Put(s.Partition, s.Key, s.Value),
			"kv.claim":        seats.Claim(s.Partition, s.Count, s.From, s.Value),
			"kv.delete":       seats.Delete(s.Partition, s.Key),
			"kv.add":          seats.Add(s.Partition, s.Key, s.Delta, ledgerline.Bounds{Min: s.Min, Max: s.Max}),
			"ledger.open":     payments.Open(s.Account, terms),
			"ledger.transfer": payments.TransferWithMemo(s.From, s.To, s.Amount, s.Memo),
			"doc.put":         orders.Put(s.Partition, s.Key, json.RawMessage(s.Body)),
			"doc.patch":       orders.Patch(s.Partition, s.Key, json.RawMessage(s.Body)),
			"doc.delete":      orders.Delete(s.Partition, s.Key),
		}[s.Op]
		if s.Op == "kv.check" {
			op = seats.Check(s.Partition, s.Key, condition(s))
		} else if s.Op == "doc.check" {
			op = orders.Check(s.Partition, s.Key, condition(s))
		} else if s.If != "" {
			op = op.If(condition(s))
		}
		if s.ListIn != nil {
			op = op.ListIn(*s.ListIn, s.Field)
		}
		if s.ReleaseIn != nil {
			op = op.ReleaseIn(*s.ReleaseIn)
		}
		all = append(all, op)
	}
	return all
}

func condition(s step) ledgerline.Condition {
	var version ledgerline.Timestamp
	_ = version.UnmarshalText([]byte(s.Operand))
	counter, _ := strconv.ParseInt(s.Operand, 10, 64)
	return map[string]ledgerline.Condition{
		"absent":   ledgerline.Absent,
		"present":  ledgerline.Present,
		"text":     ledgerline.Equals(s.Operand),
		"counter":  ledgerline.EqualsCounter(counter),
		"document": ledgerline.EqualsDocument(json.RawMessage(s.Operand)),
		"version":  ledgerline.Version(version),
	}[s.If]
}

func read(ctx context.Context, client *ledgerline.Client, r request) (answer, error) {
	var reads []ledgerline.Read
	var shows []func() any
	for _, s := range r.Reads {
		read, show := asking(payments.Balance(s.Account))
		if s.Before != "" {
			var before ledgerline.Timestamp
			if err := before.UnmarshalText([]byte(s.Before)); err != nil {
				return nil, err
			}
			read, show = asking(payments.BalanceBefore(s.Account, before))
		} else if s.Op == "kv.get" {
			read, show = asking(seats.Get(s.Partition, s.Key))
		} else if s.Op == "timer.get" {
			read, show = asking(seats.Timer(s.Partition, s.Key))
		} else if s.Op == "doc.get" {
			read, show = asking(orders.Get(s.Partition, s.Key))
		}
		reads, shows = append(reads, read), append(shows, show)
	}
	var reader ledgerline.Reader = client
	if r.Snapshot != nil {
		reader = client.At(*r.Snapshot)
	}
	snapshot, err := reader.Read(ctx, reads...)
	results := []any{}
	for _, show := range shows {
		results = append(results, show())
	}
	return answer{"snapshot": snapshot, "results": results}, err
}

func asking[T any](query ledgerline.Query[*T]) (ledgerline.Read, func() any) {
	var found *T
	return query.Into(&found), func() any {
		if found == nil {
			return nil
		}
		return shown(*found)
	}
}

func shown(found any) any {
	switch it := found.(type) {
	case ledgerline.Item:
		if it.IsCounter {
			return answer{"key": it.Key, "counter": fmt.Sprint(it.Counter), "version": it.Version}
		}
		return answer{"key": it.Key, "text": it.Text, "version": it.Version}
	case ledgerline.Document:
		return answer{"key": it.Key, "body": string(it.Body), "version": it.Version}
	case ledgerline.TimerItem:
		return []any{it.Partition, it.Key, shown(it.Timer)}
	case ledgerline.Timer:
		said := answer{"due_ms": it.Due.UnixMilli(), "version": it.Version, "reason": "", "op": -1}
		if it.Failure != nil {
			said["reason"], said["op"] = it.Failure.Reason, it.Failure.Op
		}
		return said
	case ledgerline.Entry:
		return []any{it.Transaction, it.Timestamp, fmt.Sprint(it.Amount), it.Counterparty, it.Memo}
	}
	return fmt.Sprint(found)
}

func scan[T any](
	ctx context.Context, client *ledgerline.Client, r request, scan ledgerline.Scan[T],
) (answer, error) {
	items, s := []any{}, r.Reads[0]
	if s.After != "" {
		scan = scan.After(s.After)
	}
	if s.Before != "" {
		scan = scan.Before(s.Before)
	}
	if s.Reverse {
		scan = scan.Reverse()
	}
	for item, err := range scan.Limit(s.Limit).All(ctx, client) {
		if err == nil && len(items) == 0 && len(r.Ops) > 0 {
			_, err = client.Commit(ctx, ops(r)...)
		}
		if err != nil {
			return nil, err
		}
		if entry, isEntry := any(item).(ledgerline.Entry); isEntry && s.Dated {
			items = append(items, []any{entry.Memo, entry.Time.UnixMilli(), entry.App})
		} else {
			items = append(items, shown(item))
		}
	}
	return answer{"results": items}, nil
}

func count(ctx context.Context, client *ledgerline.Client, r request) (answer, error) {
	var value any
	meanwhile := ops(r)
	body := func(tx *ledgerline.Tx) error {
		document, err := orders.Get(r.Partition, r.Key).From(ctx, tx)
		if err != nil {
			return err
		}
		var fields map[string]any
		if err := document.Decode(&fields); err != nil {
			return err
		}
		count, _ := fields["count"].(json.Number).Int64()
		if count >= r.Most {
			return errSoldOut
		}
		fields["count"], value = count+1, count+1
		tx.Write(orders.Put(r.Partition, r.Key, fields))
		if meanwhile != nil {
			_, err = client.Commit(ctx, meanwhile...)
			meanwhile = nil
		}
		if r.Wrapped {
			if _, err := orders.Get(r.Partition, r.Key).From(ctx, tx); err != nil {
				return errors.New(err.Error())
			}
		}
		return err
	}
	var committed ledgerline.Committed
	var isEarlier bool
	var err error
	if r.ID == nil {
		committed, err = client.Transact(ctx, body)
	} else if committed, isEarlier, err = client.TransactWithID(ctx, *r.ID, body); isEarlier {
		value = nil
	}
	said, err := outcome(committed, err)
	said["value"] = value
	return said, err
}

func stray(ctx context.Context, client *ledgerline.Client, r request) (answer, error) {
	return outcome(client.Transact(ctx, func(tx *ledgerline.Tx) error {
		tx.Write(ops(r)...)
		go func() { _, _ = tx.Read(ctx) }()
		time.Sleep(milliseconds(r.ForMs))
		return nil
	}))
}

// body takes a seat, and leaves the payment to other work.
func body(ctx context.Context, client *ledgerline.Client, r request) (said answer, err error) {
	hasReturned := make(chan struct{})
	defer close(hasReturned)
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%v", failure)
		}
	}()
	return outcome(client.Transact(ctx, func(tx *ledgerline.Tx) error {
		tx.Write(ops(r)[0])
		pay := func() { tx.Write(ops(r)[1]) }
		payAfter := func(wait func()) {
			defer func() { _ = recover() }()
			wait()
			pay()
		}
		switch r.Key {
		case "throws":
			panic("no price")
		case "failed":
			return errors.New("no price")
		case "cancelled":
			cancelled, cancel := context.WithCancel(ctx)
			cancel()
			if _, err := tx.Read(cancelled); err != nil {
				return err
			}
			pay()
		case "late":
			go payAfter(func() { time.Sleep(100 * time.Millisecond) })
		case "later-than-the-call":
			go payAfter(func() { <-hasReturned })
		case "finished":
			var work sync.WaitGroup
			work.Go(pay)
			work.Wait()
		case "leaves-other-work", "starts-a-worker":
			pay()
			go func() { <-hasReturned }()
		default:
			return errors.New("no such way")
		}
		return nil
	}))
}

func sell(client *ledgerline.Client, r request) answer {
	var callers sync.WaitGroup
	var tallying sync.Mutex
	committed, failures, end := 0, []answer{}, time.Now().Add(milliseconds(r.ForMs))
	for caller := range r.Callers {
		callers.Go(func() {
			for n := 0; time.Now().Before(end); n++ {
				event := r.Sale + "/event-" + strconv.Itoa(int(64*math.Pow(rand.Float64(), 3)))
				buyer := r.Sale + "/buyer-" + strconv.Itoa(rand.N(1000))
				order := strconv.Itoa(caller) + "-" + strconv.Itoa(n)
				_, err := client.Commit(context.Background(),
					seats.Put(event, order, buyer).If(ledgerline.Absent),
					payments.Transfer(buyer, event, 4500),
					orders.Put(buyer, order, answer{"event": event, "total": 4500}).If(ledgerline.Absent))
				tallying.Lock()
				if err == nil {
					committed++
				} else {
					failures = append(failures, failure(err))
				}
				tallying.Unlock()
			}
		})
	}
	callers.Wait()
	return answer{"committed": committed, "failures": failures}
}

func milliseconds(count int) time.Duration { return time.Duration(count) * time.Millisecond }
