// Package postgres makes one transaction of Ledgerline's operations and your own SQL.
//
// It is all-or-nothing, but not isolated across the two, and far slower than Ledgerline alone.
// A resolver must run beside it. docs/postgres.md has the steps and the promises.
package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"

	"ledgerline"
)

// A known outcome is carried out even if the caller's context has ended, for at most this long.
const finishWithin = 5 * time.Second

// The cluster neither commits nor cancels an id that is three hours ahead, so its locks would stay.
const mostAhead = 2 * time.Hour

// Nor one that has expired, as a slow clock's have. So a new id is looked up too, unless one that is
// at most this much older has passed.
const trusted = time.Minute

// A Client is safe for concurrent use. It keeps to the cluster that it first reached.
type Client struct {
	bound  *ledgerline.Client
	prefix string
	// passedMs is the date of the last new id that was looked up.
	passedMs atomic.Int64
}

// A Body runs your SQL in the open transaction, and returns the operations. It must use only the
// Tx that it is given, and not the connection. The Tx refuses to end, and its Begin makes a savepoint.
// Its Conn closes the connection and fails the sale. Once the body has ended, the Tx takes no SQL.
type Body func(pgx.Tx) ([]ledgerline.Op, error)

// Options are for one call of [Client.Transact].
type Options struct {
	// With an ID, saved beforehand, the call takes effect at most once however often it is made.
	ID uuid.UUID
	// Behind a pooler, Finisher must be a connection from another pool.
	Finisher *pgx.Conn
}

var (
	// ErrPending says that it has committed, but that PostgreSQL shows it only once the resolver has acted.
	ErrPending = errors.New("ledgerline: committed, but not yet in PostgreSQL")
	// ErrLost says that it has committed, and that PostgreSQL lacks its part, as after an asynchronous failover.
	ErrLost = errors.New("ledgerline: committed, and PostgreSQL has lost its part")
)

// New has connections of its own. app is the token's application, by default LEDGERLINE_APP.
func New(ctx context.Context, client *ledgerline.Client, app string) (*Client, error) {
	app = cmp.Or(app, os.Getenv("LEDGERLINE_APP"))
	cluster, bound, err := client.Bind(ctx, app)
	if err != nil {
		return nil, err
	}
	return &Client{bound: bound, prefix: fmt.Sprintf("ledgerline:%s:%s:", cluster, app)}, nil
}

// Close closes its connections to Ledgerline.
func (c *Client) Close() error { return c.bound.Close() }

// Transact commits both the body's SQL and its operations, or neither. It makes one try.
//
// With [ErrPending] or [ErrLost] it has committed, and returns the commit too. With a
// [*ledgerline.UnknownError] it may have. After any other error, this call has changed nothing.
func (c *Client) Transact(ctx context.Context, conn *pgx.Conn, options Options, body Body) (ledgerline.Committed, error) {
	finisher, id := cmp.Or(options.Finisher, conn), options.ID
	if !isIdle(conn) || !isIdle(finisher) {
		return ledgerline.Committed{}, errors.New("ledgerline: the connection is closed, or in a transaction already")
	}
	if id == uuid.Nil {
		id = c.bound.NewID()
		if err := c.checkNew(ctx, id); err != nil {
			return ledgerline.Committed{}, err
		}
	} else {
		committed, err := c.bound.Lookup(ctx, id)
		if !isUndecided(err) {
			return c.conclude(ctx, finisher, id, committed, err)
		}
		if dateOf(id).Sub(dateOf(c.bound.NewID())) > mostAhead {
			return ledgerline.Committed{}, errors.New("ledgerline: the id is dated hours ahead of the cluster")
		}
	}
	if err := c.standIn(ctx, conn); err != nil {
		// An earlier call may have sent a saved id.
		if options.ID != uuid.Nil {
			return ledgerline.Committed{}, &ledgerline.UnknownError{ID: id, Cause: err}
		}
		return ledgerline.Committed{}, &ledgerline.UnavailableError{Cause: err}
	}
	ops, maySend, err := prepare(ctx, conn, id, c.prefix+id.String(), body)
	if err != nil {
		return ledgerline.Committed{}, err
	}
	committed, err := c.decide(ctx, id, ops, maySend)
	return c.conclude(ctx, finisher, id, committed, err)
}

// While no resolver is connected, standIn waits for what is prepared, and ends it once it is overdue.
// Callers that waited for its rows instead could take every connection, and shut resolvers out.
// So if the cluster does not answer, this fails, and the sale must not begin.
func (c *Client) standIn(ctx context.Context, conn *pgx.Conn) error {
	for id := range awaitUnattended(ctx, conn, c.prefix) {
		_, err := c.bound.Resolve(ctx, id)
		if unknown, ok := errors.AsType[*ledgerline.UnknownError](err); ok && unknown.Refusal == nil {
			return fmt.Errorf("an earlier sale is prepared, and has no outcome yet: %w", unknown.Cause)
		} else if _, isAborted := errors.AsType[*ledgerline.AbortedError](err); isAborted {
			_, _ = finish(ctx, conn, c.prefix+id.String(), "ROLLBACK")
		} else if err == nil {
			_, _ = finish(ctx, conn, c.prefix+id.String(), "COMMIT")
		}
	}
	return nil
}

func (c *Client) checkNew(ctx context.Context, id uuid.UUID) error {
	if since := dateOf(id).Sub(time.UnixMilli(c.passedMs.Load())); since >= 0 && since < trusted {
		return nil
	}
	_, err := c.bound.Lookup(ctx, id)
	if unknown, ok := errors.AsType[*ledgerline.UnknownError](err); ok && unknown.Refusal != nil {
		return unknown.Refusal
	} else if ok && !isUndecided(err) {
		return &ledgerline.UnavailableError{Cause: unknown.Cause}
	}
	c.passedMs.Store(dateOf(id).UnixMilli())
	return nil
}

// isUndecided is true if the cluster has said that the id has no outcome yet. Without an answer, the
// id may have expired.
func isUndecided(err error) bool {
	unknown, ok := errors.AsType[*ledgerline.UnknownError](err)
	isSilence := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) || errors.Is(err, ledgerline.ErrClosed)
	return ok && unknown.Refusal == nil && !isSilence
}

func dateOf(id uuid.UUID) time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16))
}

// Any error of decide but an UnknownError says for good that these operations will never commit.
func (c *Client) decide(ctx context.Context, id uuid.UUID, ops []ledgerline.Op, maySend bool) (ledgerline.Committed, error) {
	var rejection error
	if maySend {
		committed, err := c.bound.CommitWithID(ctx, id, ops...)
		rejected, ok := errors.AsType[*ledgerline.RejectedError](err)
		if !ok || rejected.Kind == ledgerline.KindIDReused {
			return committed, err
		}
		// It says nothing of other copies of the request.
		rejection = err
	}
	committed, err := c.bound.Resolve(ctx, id)
	if _, ok := errors.AsType[*ledgerline.AbortedError](err); ok {
		err = cmp.Or(rejection, err)
	}
	return committed, err
}

func (c *Client) conclude(
	ctx context.Context, conn *pgx.Conn, id uuid.UUID, committed ledgerline.Committed, err error,
) (ledgerline.Committed, error) {
	if _, ok := errors.AsType[*ledgerline.UnknownError](err); ok {
		return committed, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishWithin)
	defer cancel()
	if err != nil {
		_, _ = finish(ctx, conn, c.prefix+id.String(), "ROLLBACK")
		return committed, err
	}
	isThere, err := finish(ctx, conn, c.prefix+id.String(), "COMMIT")
	if err == nil && !isThere {
		isThere, err = hasRow(ctx, conn, id)
	}
	if err != nil {
		return committed, fmt.Errorf("%w: %v", ErrPending, err)
	} else if !isThere {
		return committed, ErrLost
	}
	return committed, nil
}
