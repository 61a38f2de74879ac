// Package ledgerline is the Go client of Ledgerline, which makes all-or-nothing updates across
// independent data stores.
//
// A [KV], a [Ledger] or a [Documents] describes operations and reads, and a [Client] sends them.
// A commit that returns an error has changed nothing, unless that error is an [*UnknownError].
package ledgerline

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	pb "ledgerline/ledgerlinepb"
)

// A Client is safe for concurrent use. Make one and share it: concurrent calls travel in batches.
type Client struct {
	dispatcher *dispatcher
	timeout    time.Duration
}

// New returns a client, which connects in the background. It fails only for a bad [Config].
func New(config Config) (*Client, error) {
	endpoints, err := config.endpoints()
	if err != nil {
		return nil, fmt.Errorf("ledgerline: %w", err)
	}
	if config.Timeout <= 0 {
		config.Timeout = defaultTimeout
	}
	return &Client{startDispatcher(endpoints, nil), config.Timeout}, nil
}

// Close closes the connections. Calls that are under way end as if they had timed out.
func (c *Client) Close() error {
	c.dispatcher.close()
	return nil
}

// NewID returns a fresh transaction id, of a decision group that was up when the client last heard.
//
// An id that is dated ahead can commit again in a restored cluster. So a new client first waits up to
// two seconds for the cluster's date.
func (c *Client) NewID() uuid.UUID {
	if clock := &c.dispatcher.clock; !clock.isHopeless.Load() {
		if c.checkClock(context.Background(), time.Now().Add(min(datePatience, c.timeout))) != nil {
			clock.isHopeless.Store(true)
		}
	}
	return c.drawID()
}

func (c *Client) drawID() uuid.UUID {
	lead, _ := c.dispatcher.clock.lead(time.Now())
	return c.dispatcher.routes.Load().newID(lead)
}

// checkClock fails as a commit does that could not be sent.
func (c *Client) checkClock(ctx context.Context, deadline time.Time) error {
	if c.dispatcher.clock.isChecked() {
		return nil
	}
	wait := &call{awaitsDate: true, made: time.Now(), deadline: deadline, done: make(chan struct{})}
	end := c.dispatcher.do(ctx, wait)
	if rejection := end.reply.GetRejected(); rejection != nil {
		return rejectedError(rejection)
	} else if end.reply == nil {
		return &UnavailableError{end.cause}
	}
	return nil
}

// Commit carries out all of the operations, in order, or none. It resends under the same id if an
// answer is lost, and tries again under a new id after an abort that is [AbortedError.Transient].
func (c *Client) Commit(ctx context.Context, ops ...Op) (Committed, error) {
	request, err := commitRequest(ops)
	if err != nil {
		return Committed{}, err
	}
	deadline := c.deadline(ctx)
	return retry(ctx, deadline, func(retryOf []byte) (Committed, error) {
		request.RetryOf = retryOf
		return c.commit(ctx, deadline, request, uuid.Nil, freshID)
	})
}

// CommitWithID makes one try under an id that the caller has saved. It takes effect at most once,
// however often it is called, so it is safe to call again after a crash or an [*UnknownError].
func (c *Client) CommitWithID(ctx context.Context, id uuid.UUID, ops ...Op) (Committed, error) {
	request, err := commitRequest(ops)
	if err != nil {
		return Committed{}, err
	}
	return c.commit(ctx, c.deadline(ctx), request, id, savedID)
}

// Resolve gives an id's final outcome: nil or an [*AbortedError]. An id that had none is cancelled,
// and can never commit. Any other error is an [*UnknownError].
func (c *Client) Resolve(ctx context.Context, id uuid.UUID) (Committed, error) {
	return c.ask(ctx, id, &pb.Call{Request: &pb.Call_Resolve{Resolve: &pb.IdRequest{Id: id[:]}}})
}

// Lookup is [Client.Resolve] without the cancelling: an id that has no outcome stays unknown.
func (c *Client) Lookup(ctx context.Context, id uuid.UUID) (Committed, error) {
	return c.ask(ctx, id, &pb.Call{Request: &pb.Call_Lookup{Lookup: &pb.IdRequest{Id: id[:]}}})
}

// idOrigin says whether an earlier call can have sent an id.
type idOrigin int

const (
	freshID idOrigin = iota
	savedID
)

// commit draws the id itself, unless it is a saved one.
func (c *Client) commit(
	ctx context.Context, deadline time.Time, request *pb.CommitRequest, id uuid.UUID, origin idOrigin,
) (Committed, error) {
	request.Traceparent = traceparentOf(ctx)
	if origin == freshID {
		if !c.dispatcher.clock.isChecked() {
			// Bad input is refused at once, even if no coordinator answers.
			if _, err := newCall(&pb.Call{Request: &pb.Call_Commit{Commit: request}}, id[:], deadline); err != nil {
				return Committed{}, err
			}
			if err := c.checkClock(ctx, deadline); err != nil {
				return Committed{}, err
			}
		}
		id = c.drawID()
	}
	request.Id = id[:]
	call, err := newCall(&pb.Call{Request: &pb.Call_Commit{Commit: request}}, id[:], deadline)
	if err != nil {
		return Committed{}, err
	}
	end := c.dispatcher.do(ctx, call)
	if request.Traceparent != "" && end.reply.GetRejected().GetField() == "request" {
		// A coordinator of 0.3 knows no traces, and took nothing of that send.
		request.Traceparent = ""
		if call, err = newCall(&pb.Call{Request: &pb.Call_Commit{Commit: request}}, id[:], deadline); err == nil {
			earlier := end.sends - 1
			end = c.dispatcher.do(ctx, call)
			end.sends += earlier
		}
	}
	if rejection := end.reply.GetRejected(); rejection != nil {
		// A rejection speaks only of the send that it answers. An earlier one, ours or the caller's,
		// may have committed before the id, the snapshot or the token expired. But if other content
		// has the id, none of them can.
		kind := rejection.GetKind()
		hasExpired := kind == KindIDExpired || kind == KindSnapshotExpired
		if kind == KindIDReused || end.sends <= 1 && !(origin == savedID && hasExpired) {
			return Committed{}, rejectedError(rejection)
		}
	} else if end.sends == 0 && origin == freshID {
		return Committed{}, &UnavailableError{end.cause}
	}
	return end.outcome(id)
}

func (c *Client) ask(ctx context.Context, id uuid.UUID, question *pb.Call) (Committed, error) {
	call, err := newCall(question, id[:], c.deadline(ctx))
	if err != nil {
		return Committed{}, &UnknownError{ID: id, Cause: errors.New(err.Error())}
	}
	return c.dispatcher.do(ctx, call).outcome(id)
}

func (c *Client) deadline(ctx context.Context) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		return deadline
	}
	return time.Now().Add(c.timeout)
}

// retry repeats try after a transient abort. Only an abort, which is final, makes a new id safe.
func retry(ctx context.Context, deadline time.Time, try func(retryOf []byte) (Committed, error)) (Committed, error) {
	var retryOf []byte
	for tries := 0; ; tries++ {
		committed, err := try(retryOf)
		aborted, ok := errors.AsType[*AbortedError](err)
		if !ok || !aborted.Transient() {
			return committed, err
		}
		// A cluster that says where takes the link too.
		if aborted.ID != uuid.Nil && (aborted.At != At{} || retryOf != nil) {
			retryOf = aborted.ID[:]
		}
		pause := backOff(tries)
		if time.Until(deadline) < pause+answerMargin || !sleep(ctx, pause) {
			return committed, err
		}
	}
}

// pauseAfter gives a congested part of the cluster the longest pause at once, since quick
// repeats of its excess would fill the coordinator.
func pauseAfter(refusal *pb.Reply, sends int) time.Duration {
	if refusal.GetUnavailable() == pb.Unavailable_UNAVAILABLE_CONGESTED {
		return 2 * backOff(math.MaxInt)
	}
	return backOff(sends)
}

// backOff is 5 to 10 ms at first, and doubles up to 640 ms. It is random, so that calls that were
// refused together do not come back together.
func backOff(tries int) time.Duration {
	least := 5 * time.Millisecond << min(tries, 6)
	return least + rand.N(least)
}
