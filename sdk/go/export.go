package ledgerline

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"time"

	pb "ledgerline/ledgerlinepb"
)

// A Row is an [Item] or a [Document], and its partition.
type Row[T any] struct {
	Partition string
	Item      T
}

// An Account is a row of a ledger.
type Account struct {
	Name      string
	Balance   int64
	Overdraft bool
	// Currency is empty if it has none.
	Currency string
}

// Rows asks for one of so many parts of the whole store, counted from 0, in no order. Read the parts
// side by side, at a snapshot from [Client.Pin].
func (s KV) Rows(part, parts uint32) Scan[Row[Item]] {
	return rows(string(s), part, parts, func(row *pb.Row) Row[Item] {
		return Row[Item]{row.Partition, itemOf(&pb.Item{Key: row.Key, Value: row.GetValue(), Version: row.Version})}
	})
}

// Rows is like [KV.Rows].
func (s Documents) Rows(part, parts uint32) Scan[Row[Document]] {
	return rows(string(s), part, parts, func(row *pb.Row) Row[Document] {
		return Row[Document]{row.Partition, Document{row.Key, json.RawMessage(row.GetBody()), Timestamp(row.Version)}}
	})
}

// Rows is like [KV.Rows]. It gives the accounts without their entries.
func (s Ledger) Rows(part, parts uint32) Scan[Account] {
	return rows(string(s), part, parts, func(row *pb.Row) Account {
		return Account{row.Partition, row.GetBalance(), row.Overdraft, row.GetCurrency()}
	})
}

func rows[T any](store string, part, parts uint32, convert func(*pb.Row) T) Scan[T] {
	return Scan[T]{page: func(at position) Query[Page[T]] {
		scan := &pb.StoreScan{Part: part, Parts: parts, After: at.after, Limit: at.limit}
		query := Query[Page[T]]{
			message: &pb.Read{Store: store, Query: &pb.Read_StoreScan{StoreScan: scan}},
			decode:  func(answer *pb.Answer) Page[T] { return pageOf(answer.GetStoreScan(), convert) },
		}
		if at.before != nil || at.reverse {
			query.err = errors.New("a store's rows have no order, so neither Before nor Reverse applies")
		}
		return query
	}}
}

// Pin keeps a snapshot readable for so long, and returns it: that of the pin with this name, or else
// the present.
func (c *Client) Pin(ctx context.Context, name string, ttl time.Duration) (Timestamp, error) {
	return c.pin(ctx, name, ttl, nil)
}

// Pin keeps this snapshot readable for so long. It must be recent, or pinned already.
func (s Snapshot) Pin(ctx context.Context, name string, ttl time.Duration) error {
	_, err := s.client.pin(ctx, name, ttl, &s.at)
	return err
}

// Unpin releases a pin, if there is one of that name.
func (c *Client) Unpin(ctx context.Context, name string) error {
	_, err := c.sendPin(ctx, &pb.Pin{Name: name}, nil)
	return err
}

func (c *Client) pin(ctx context.Context, name string, ttl time.Duration, at *uint64) (Timestamp, error) {
	if ttl <= 0 {
		return 0, &RejectedError{KindInvalid, "ttl_s", "must be positive"}
	}
	pin := &pb.Pin{Name: name, TtlS: uint32(min(math.Ceil(ttl.Seconds()), math.MaxUint32))}
	return c.sendPin(ctx, pin, at)
}

func (c *Client) sendPin(ctx context.Context, pin *pb.Pin, at *uint64) (Timestamp, error) {
	ctx, cancel := context.WithDeadline(ctx, c.deadline(ctx))
	defer cancel()
	// A copy that is held up must not undo a later call.
	now, err := c.Read(ctx)
	if err != nil {
		return 0, err
	}
	pin.Began = new(uint64(now))
	if pin.TtlS == 0 {
		at = pin.Began
	}
	response, err := c.sendRead(ctx, &pb.ReadRequest{Snapshot: at, Pin: pin})
	return Timestamp(response.GetSnapshot()), err
}
