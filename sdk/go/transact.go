package ledgerline

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/google/uuid"

	pb "ledgerline/ledgerlinepb"
)

// A Tx is one run of an interactive transaction. Its reads share a snapshot, and its commit is
// aborted if any of them would then answer differently. The servers keep nothing for it.
// It is safe for concurrent use.
type Tx struct {
	client *Client
	// Reads go in turn, so that each has the first one's snapshot.
	turn sync.Mutex

	mutex           sync.Mutex
	unansweredReads int
	snapshot        *uint64
	reads           []*pb.Read
	ops             []Op
	conditionsFirst bool
	// isDoomed stays set even if the body ignores the error of the read that found a conflict.
	isDoomed atomic.Bool
	hasEnded bool
}

var errUnfinishedBody = errors.New("ledgerline: the body returned before its reads were answered, so nothing was written")

// Transact runs body and commits what it wrote. After a conflict, or another transient abort, it
// runs body again, until the deadline. An error from body commits nothing, and is returned.
// A run that writes nothing takes its place at its snapshot, and has no id.
func (c *Client) Transact(ctx context.Context, body func(*Tx) error) (Committed, error) {
	return retry(ctx, c.deadline(ctx), func(retryOf []byte) (Committed, error) {
		return c.run(ctx, body, uuid.Nil, freshID, retryOf)
	})
}

// TransactWithID makes one try under an id that the caller has saved, so it is safe to call again
// after a crash. A conflict is returned, and a run that fails or writes nothing uses up the id too.
//
// If another call has committed under the id, that commit is returned, and isEarlier is true.
// Whatever this run of body found or computed then says nothing about what was committed.
func (c *Client) TransactWithID(
	ctx context.Context, id uuid.UUID, body func(*Tx) error,
) (committed Committed, isEarlier bool, err error) {
	committed, err = c.run(ctx, body, id, savedID, nil)
	aborted, _ := errors.AsType[*AbortedError](err)
	unknown, _ := errors.AsType[*UnknownError](err)
	if id != uuid.Nil && (committed.ID == id || aborted != nil && aborted.ID == id || unknown != nil && unknown.ID == id) {
		return committed, false, err
	}
	// An earlier call may have committed, and be the very reason why this run found its seat taken.
	// Or it may still be on its way. Either way only the id can say.
	earlier, outcome := c.Resolve(ctx, id)
	if _, isAborted := errors.AsType[*AbortedError](outcome); isAborted && !isRejected(err, KindIDReused) {
		return committed, false, err
	}
	return earlier, outcome == nil, outcome
}

func (c *Client) run(
	ctx context.Context, body func(*Tx) error, id uuid.UUID, origin idOrigin, retryOf []byte,
) (Committed, error) {
	tx := &Tx{client: c}
	err := body(tx)
	// The body's error may hide the conflict, as one that is formatted with %v does.
	if err != nil && tx.isDoomed.Load() {
		err = tx.doom()
	}
	tx.mutex.Lock()
	tx.hasEnded = true
	// Writes may depend on them, and to commit without those would make half a transaction.
	if err == nil && tx.unansweredReads > 0 {
		err = errUnfinishedBody
	}
	tx.mutex.Unlock()
	if err != nil {
		return Committed{}, err
	}
	tx.turn.Lock()
	defer tx.turn.Unlock()
	// The cluster takes the same content for a resend, and tells both calls "committed". No two reads
	// get the same snapshot, so with one this run's content is its own.
	if tx.snapshot == nil && (origin == savedID || len(tx.ops) == 0) {
		if _, err := tx.read(ctx, nil); err != nil {
			return Committed{}, err
		}
	}
	if tx.isDoomed.Load() {
		return Committed{}, tx.doom()
	}
	if len(tx.ops) == 0 {
		return Committed{Timestamp: Timestamp(*tx.snapshot)}, nil
	}
	request, err := commitRequest(tx.ops)
	if err != nil {
		return Committed{}, err
	}
	request.Snapshot, request.Reads, request.ConditionsFirst = tx.snapshot, tx.reads, tx.conditionsFirst
	request.RetryOf = retryOf
	committed, err := c.commit(ctx, c.deadline(ctx), request, id, origin)
	if isRejected(err, KindSnapshotExpired) {
		return Committed{}, tx.doom()
	}
	return committed, err
}

// Read implements [Reader]. The first read takes the snapshot. Reads do not see this transaction's
// own writes. Return its error from the body: that may be a conflict, which starts a new run.
// A body that returns while a read is under way commits nothing.
func (tx *Tx) Read(ctx context.Context, reads ...Read) (Timestamp, error) {
	tx.countReads(1)
	defer tx.countReads(-1)
	tx.turn.Lock()
	defer tx.turn.Unlock()
	return tx.read(ctx, reads)
}

func (tx *Tx) countReads(change int) {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	tx.unansweredReads += change
}

// read needs the turn.
func (tx *Tx) read(ctx context.Context, reads []Read) (Timestamp, error) {
	response, err := tx.client.read(ctx, tx.snapshot, reads)
	if response.GetStale() || isRejected(err, KindSnapshotExpired) {
		return 0, tx.doom()
	} else if err != nil {
		return 0, err
	}
	tx.snapshot = &response.Snapshot
	for _, read := range reads {
		tx.reads = append(tx.reads, read.message)
	}
	return Timestamp(response.Snapshot), nil
}

// Write adds operations. Nothing is sent until the body has returned. After that it panics,
// since the operations would be lost.
func (tx *Tx) Write(ops ...Op) {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if tx.hasEnded {
		panic("ledgerline: Write after the transaction's body has returned")
	}
	tx.ops = append(tx.ops, ops...)
}

// PutConditionsFirst lets the commit blame an operation that fails, even if a read is stale too.
// Ask for this only if the body would write the same whatever it had read.
func (tx *Tx) PutConditionsFirst() {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	tx.conditionsFirst = true
}

func (tx *Tx) pinned(Timestamp) Reader { return tx }

func (tx *Tx) doom() error {
	tx.isDoomed.Store(true)
	return &AbortedError{Reason: Conflict, Op: -1}
}

func isRejected(err error, kind RejectionKind) bool {
	rejected, ok := errors.AsType[*RejectedError](err)
	return ok && rejected.Kind == kind
}
