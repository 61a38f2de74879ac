package ledgerline

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"time"

	"github.com/google/uuid"

	pb "ledgerline/ledgerlinepb"
)

// KV names a key-value store: strings and bounded counters, ordered by key within a partition.
type KV string

// An Item is a key with its string or its counter.
type Item struct {
	Key       string
	Text      string
	Counter   int64
	IsCounter bool
	// Version is the commit that last changed it.
	Version Timestamp
}

// Bounds are inclusive limits on a counter. Either may be nil.
type Bounds struct{ Min, Max *int64 }

// Put sets a key to a string.
func (s KV) Put(partition, key, value string) Op {
	return s.op(&pb.KvOp{Partition: partition, Key: key, Change: &pb.KvOp_Put{Put: value}})
}

// Delete removes a key, if it exists.
func (s KV) Delete(partition, key string) Op {
	return s.op(&pb.KvOp{Partition: partition, Key: key, Change: &pb.KvOp_Delete{Delete: &pb.Empty{}}})
}

// Check changes nothing: the operation is its condition.
func (s KV) Check(partition, key string, condition Condition) Op {
	change := &pb.KvOp_Check{Check: &pb.Empty{}}
	return s.op(&pb.KvOp{Partition: partition, Key: key, Change: change}).If(condition)
}

// Add adds to a counter, within bounds on the result. A missing key counts as 0.
func (s KV) Add(partition, key string, delta int64, bounds Bounds) Op {
	add := &pb.KvAdd{Delta: delta}
	if bounds.Min != nil {
		add.Min = new(*bounds.Min)
	}
	if bounds.Max != nil {
		add.Max = new(*bounds.Max)
	}
	return s.op(&pb.KvOp{Partition: partition, Key: key, Change: &pb.KvOp_Add{Add: add}})
}

// Get asks for a key. The answer is nil if it is absent.
func (s KV) Get(partition, key string) Query[*Item] {
	get := &pb.Read_KvGet{KvGet: &pb.Get{Partition: partition, Key: key}}
	return Query[*Item]{
		message: &pb.Read{Store: string(s), Query: get},
		decode:  func(answer *pb.Answer) *Item { return ifPresent(key, answer.GetKvGet(), itemOf) },
	}
}

// Scan asks for a partition's keys, in order.
func (s KV) Scan(partition string) Scan[Item] {
	return Scan[Item]{page: func(at position) Query[Page[Item]] {
		scan := &pb.Scan{Partition: partition, After: at.after, Before: at.before, Reverse: at.reverse, Limit: at.limit}
		return Query[Page[Item]]{
			message: &pb.Read{Store: string(s), Query: &pb.Read_KvScan{KvScan: scan}},
			decode:  func(answer *pb.Answer) Page[Item] { return pageOf(answer.GetKvScan(), itemOf) },
		}
	}}
}

func (s KV) op(op *pb.KvOp) Op {
	return Op{message: &pb.Op{Store: string(s), Action: &pb.Op_Kv{Kv: op}}}
}

func itemOf(item *pb.Item) Item {
	value := item.GetValue()
	_, isCounter := value.GetKind().(*pb.Value_Counter)
	return Item{item.Key, value.GetText(), value.GetCounter(), isCounter, Timestamp(item.Version)}
}

func ifPresent[T any](key string, item *pb.Item, convert func(*pb.Item) T) *T {
	if item.GetValue() == nil {
		return nil
	}
	item.Key = key
	return new(convert(item))
}

// Ledger names a ledger: accounts, and transfers that never change once made.
type Ledger string

// AccountOptions are the terms of a new account.
type AccountOptions struct {
	// Overdraft lets the balance fall below 0. Money enters the ledger from such accounts.
	Overdraft bool
	// Currency, if it is not empty, must be the same for both accounts of a transfer.
	Currency string
	// ExistOK accepts an account that exists, if it has these terms.
	ExistOK bool
}

// An Entry is one line of an account's history. A debit's amount is negative.
type Entry struct {
	Transaction  uuid.UUID
	Timestamp    Timestamp
	Amount       int64
	Counterparty string
	Memo         string
	// Time is the second of the commit. It is zero if that was before the cluster kept dates.
	Time time.Time
	// App is the application that sent the transfer, if the cluster has tokens.
	App string
}

// Open opens an account at 0. It fails if the account exists.
func (s Ledger) Open(account string, options AccountOptions) Op {
	open := &pb.LedgerOpen{Account: account, Overdraft: options.Overdraft, ExistOk: options.ExistOK}
	if options.Currency != "" {
		open.Currency = &options.Currency
	}
	return Op{message: &pb.Op{Store: string(s), Action: &pb.Op_Open{Open: open}}}
}

// Transfer moves a positive amount from one account to another.
func (s Ledger) Transfer(from, to string, amount int64) Op {
	transfer := &pb.LedgerTransfer{From: from, To: to, Amount: amount}
	return Op{message: &pb.Op{Store: string(s), Action: &pb.Op_Transfer{Transfer: transfer}}}
}

// TransferWithMemo is [Ledger.Transfer] with a note on both entries.
func (s Ledger) TransferWithMemo(from, to string, amount int64, memo string) Op {
	op := s.Transfer(from, to, amount)
	op.message.GetTransfer().Memo = &memo
	return op
}

// Balance asks for an account's balance. The answer is nil if it was never opened.
func (s Ledger) Balance(account string) Query[*int64] {
	query := &pb.Read_Balance{Balance: account}
	return Query[*int64]{message: &pb.Read{Store: string(s), Query: query}, decode: balanceOf}
}

// BalanceBefore asks for the sum of an account's entries below a timestamp of any age. The answer is
// nil if the account was never opened.
func (s Ledger) BalanceBefore(account string, before Timestamp) Query[*int64] {
	query := &pb.Read_BalanceBefore{BalanceBefore: &pb.BalanceBefore{Account: account, Before: uint64(before)}}
	return Query[*int64]{message: &pb.Read{Store: string(s), Query: query}, decode: balanceOf}
}

func balanceOf(answer *pb.Answer) *int64 {
	if balance := answer.GetBalance(); balance != nil {
		return balance.Balance
	}
	return nil
}

// Entries asks for an account's history, oldest first.
func (s Ledger) Entries(account string) Scan[Entry] {
	return Scan[Entry]{page: func(at position) Query[Page[Entry]] {
		scan := &pb.Entries{Account: account, After: at.after, Before: at.before, Reverse: at.reverse, Limit: at.limit}
		return Query[Page[Entry]]{
			message: &pb.Read{Store: string(s), Query: &pb.Read_Entries{Entries: scan}},
			decode:  func(answer *pb.Answer) Page[Entry] { return pageOf(answer.GetEntries(), entryOf) },
		}
	}}
}

func entryOf(message *pb.Entry) Entry {
	entry := Entry{
		Timestamp: Timestamp(message.Timestamp), Amount: message.Amount,
		Counterparty: message.Counterparty, Memo: message.GetMemo(), App: message.GetApp(),
	}
	if message.TimeMs != nil {
		entry.Time = time.UnixMilli(int64(*message.TimeMs))
	}
	copy(entry.Transaction[:], message.Transaction)
	return entry
}

// Documents names a document store: JSON bodies, ordered by key within a partition. A body is
// anything that [json.Marshal] takes, if its text is UTF-8. A [json.RawMessage] or a [json.Number]
// keeps every digit.
type Documents string

// A Document is a key with its body.
type Document struct {
	Key  string
	Body json.RawMessage
	// Version is the commit that last changed it.
	Version Timestamp
}

// Decode is [json.Unmarshal], except that a number in an `any` becomes a [json.Number]. So a
// document that is read into a map and written back keeps every digit.
func (d Document) Decode(into any) error {
	decoder := json.NewDecoder(bytes.NewReader(d.Body))
	decoder.UseNumber()
	return decoder.Decode(into)
}

// Put stores a document.
func (s Documents) Put(partition, key string, body any) Op {
	text, err := documentText(body)
	return s.op(&pb.DocOp{Partition: partition, Key: key, Change: &pb.DocOp_Put{Put: text}}, err)
}

// Patch applies an RFC 7396 merge patch. Patching a missing document creates it.
func (s Documents) Patch(partition, key string, patch any) Op {
	text, err := documentText(patch)
	change := &pb.DocOp_Patch{Patch: text}
	return s.op(&pb.DocOp{Partition: partition, Key: key, Change: change}, err)
}

// Delete removes a document, if it exists.
func (s Documents) Delete(partition, key string) Op {
	change := &pb.DocOp_Delete{Delete: &pb.Empty{}}
	return s.op(&pb.DocOp{Partition: partition, Key: key, Change: change}, nil)
}

// Check changes nothing: the operation is its condition.
func (s Documents) Check(partition, key string, condition Condition) Op {
	change := &pb.DocOp_Check{Check: &pb.Empty{}}
	return s.op(&pb.DocOp{Partition: partition, Key: key, Change: change}, nil).If(condition)
}

// Get asks for a document. The answer is nil if it is absent.
func (s Documents) Get(partition, key string) Query[*Document] {
	get := &pb.Read_DocGet{DocGet: &pb.Get{Partition: partition, Key: key}}
	return Query[*Document]{
		message: &pb.Read{Store: string(s), Query: get},
		decode:  func(answer *pb.Answer) *Document { return ifPresent(key, answer.GetDocGet(), documentOf) },
	}
}

// Scan asks for a partition's documents, in order.
func (s Documents) Scan(partition string) Scan[Document] { return s.scan(partition, nil, nil) }

// ScanWhere asks for the documents in which each top-level field of where is equal.
func (s Documents) ScanWhere(partition string, where any) Scan[Document] {
	text, err := documentText(where)
	if fields := reflect.Indirect(reflect.ValueOf(where)); fields.Kind() == reflect.Struct && text == "{}" {
		for field := range fields.Type().Fields() {
			if !field.IsExported() && !field.Anonymous {
				err = errors.New("the filter's fields are not exported, so it would match every document")
			}
		}
	}
	return s.scan(partition, &text, err)
}

func (s Documents) scan(partition string, where *string, err error) Scan[Document] {
	return Scan[Document]{page: func(at position) Query[Page[Document]] {
		scan := &pb.DocScan{Partition: partition, After: at.after, Before: at.before, Reverse: at.reverse, Limit: at.limit, Where: where}
		return Query[Page[Document]]{
			message: &pb.Read{Store: string(s), Query: &pb.Read_DocScan{DocScan: scan}},
			decode:  func(answer *pb.Answer) Page[Document] { return pageOf(answer.GetDocScan(), documentOf) },
			err:     err,
		}
	}}
}

func (s Documents) op(op *pb.DocOp, err error) Op {
	return Op{&pb.Op{Store: string(s), Action: &pb.Op_Doc{Doc: op}}, err}
}

func documentOf(item *pb.Item) Document {
	return Document{item.Key, json.RawMessage(item.GetValue().GetText()), Timestamp(item.Version)}
}
