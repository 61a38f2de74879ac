// Mistakes that only Go lets a caller make. The conformance suite has everything else.

package ledgerline_test

import (
	"context"
	"errors"
	"math"
	"net"
	"testing"

	"ledgerline"
)

const (
	seats  = ledgerline.KV("seats")
	orders = ledgerline.Documents("orders")
)

// unanswered returns a client whose coordinator never says anything.
func unanswered(t *testing.T) *ledgerline.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, err := ledgerline.New(ledgerline.Config{URLs: []string{listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), listener.Close() })
	return client
}

func TestABadOpIsRejectedBeforeItIsSent(t *testing.T) {
	client, put := unanswered(t), seats.Put("p", "k", "v")
	for name, op := range map[string]ledgerline.Op{
		"a key that is not UTF-8":   seats.Put("p", "\xff", "v"),
		"a zero condition":          put.If(ledgerline.Condition{}),
		"two conditions":            put.If(ledgerline.Present).If(ledgerline.Equals("v")),
		"a condition on a transfer": ledgerline.Ledger("payments").Transfer("a", "b", 1).If(ledgerline.Absent),
		"a document with a NaN":     ledgerline.Documents("orders").Put("p", "k", math.NaN()).If(ledgerline.Absent),
		"a document in Latin-1":     orders.Put("p", "k", &struct{ Names []any }{[]any{"Jos\xe9"}}),
		"a patch with a cut name":   orders.Patch("p", "k", map[string]int{"Jos\xc3": 1}),
		"a condition in Latin-1":    orders.Check("p", "k", ledgerline.EqualsDocument("Jos\xe8")),
	} {
		_, err := client.Commit(t.Context(), op)
		if _, ok := errors.AsType[*ledgerline.RejectedError](err); !ok {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnErrorWrapsThatOfItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := unanswered(t).Commit(ctx, seats.Delete("p", "k")); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAWriteAfterTheBodyHasReturnedPanics(t *testing.T) {
	var kept *ledgerline.Tx
	_, _ = unanswered(t).Transact(t.Context(), func(tx *ledgerline.Tx) error {
		kept = tx
		return errors.New("stop")
	})
	defer func() {
		if recover() == nil {
			t.Error("the write was dropped in silence")
		}
	}()
	kept.Write(seats.Delete("p", "k"))
}
