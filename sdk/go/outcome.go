package ledgerline

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/google/uuid"

	pb "ledgerline/ledgerlinepb"
)

// A Timestamp is a place in the one order of all commits. Its text is that of the HTTP API.
type Timestamp uint64

func (t Timestamp) String() string { return fmt.Sprintf("%016x", uint64(t)) }

// MarshalText implements [encoding.TextMarshaler].
func (t Timestamp) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (t *Timestamp) UnmarshalText(text []byte) error {
	number, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return fmt.Errorf("ledgerline: %q is not a timestamp", text)
	}
	*t = Timestamp(number)
	return nil
}

// Committed is the final outcome of a transaction that took effect.
type Committed struct {
	ID        uuid.UUID
	Timestamp Timestamp
	// The keys are joined, because a slice would stop callers from comparing outcomes with ==.
	claimed string
}

// No UTF-8 text has this byte, so no key has.
const keySeparator = "\xff"

// Claimed returns the keys that the transaction's [KV.Claim] took, ascending. It is nil if there was
// no claim, and in a [Change], whose operations name the keys.
func (c Committed) Claimed() []string {
	if c.claimed == "" {
		return nil
	}
	return strings.Split(c.claimed, keySeparator)
}

// A Reason says why a transaction was aborted, in the words of the HTTP API.
type Reason string

// These reasons are true of committed data, or of the transaction's size.
const (
	ConditionFailed   Reason = "condition_failed"
	InsufficientFunds Reason = "insufficient_funds"
	OutOfBounds       Reason = "out_of_bounds"
	UnknownAccount    Reason = "unknown_account"
	WrongType         Reason = "wrong_type"
	WrongCurrency     Reason = "wrong_currency"
	NoneLeft          Reason = "none_left"
	TooLarge          Reason = "too_large"
)

// These reasons may pass.
const (
	Conflict    Reason = "conflict"
	Busy        Reason = "busy"
	Unavailable Reason = "unavailable"
	Cancelled   Reason = "cancelled"
	DiskFull    Reason = "disk_full"
)

// An AbortedError is final: the transaction did not commit, and never will under this id.
type AbortedError struct {
	// ID is [uuid.Nil] for an interactive transaction that was stopped before it was sent.
	ID     uuid.UUID
	Reason Reason
	// Op is the index of the operation to blame, or -1.
	Op int
	// At is the place to blame. It is zero if none is known.
	At At
}

// At is the place that an abort is blamed on. What is not known, or not for this caller to see, is
// empty.
type At struct {
	Store, Shard string
	// Partition is a ledger's account too.
	Partition, Key string
}

func abortedError(id uuid.UUID, message *pb.Aborted) *AbortedError {
	name := strings.TrimPrefix(message.GetReason().String(), "REASON_")
	aborted := &AbortedError{ID: id, Reason: Reason(strings.ToLower(name)), Op: -1}
	if message.Op != nil {
		aborted.Op = int(message.GetOp())
	}
	return aborted
}

// Transient reports whether a new try, under a new id, is worth it.
func (e *AbortedError) Transient() bool {
	switch e.Reason {
	case Conflict, Busy, Unavailable, Cancelled, DiskFull:
		return true
	}
	return false
}

func (e *AbortedError) Error() string {
	if e.Op < 0 {
		return fmt.Sprintf("ledgerline: aborted: %s", e.Reason)
	}
	return fmt.Sprintf("ledgerline: aborted: %s, in ops[%d]", e.Reason, e.Op)
}

// A RejectionKind says what was wrong with a request.
type RejectionKind = pb.Rejection_Kind

// The kinds of [RejectedError].
const (
	KindInvalid         = pb.Rejection_KIND_INVALID
	KindTooLarge        = pb.Rejection_KIND_TOO_LARGE
	KindIDReused        = pb.Rejection_KIND_ID_REUSED
	KindIDExpired       = pb.Rejection_KIND_ID_EXPIRED
	KindSnapshotExpired = pb.Rejection_KIND_SNAPSHOT_EXPIRED
	KindUnauthenticated = pb.Rejection_KIND_UNAUTHENTICATED
	KindForbidden       = pb.Rejection_KIND_FORBIDDEN
)

// A RejectedError says that this call changed nothing, and that asking again would not help.
type RejectedError struct {
	Kind RejectionKind
	// Field is a path into the request, such as ops[2].amount.
	Field   string
	Problem string
}

func (e *RejectedError) Error() string { return fmt.Sprintf("ledgerline: %s: %s", e.Field, e.Problem) }

func rejectedError(rejection *pb.Rejection) *RejectedError {
	return &RejectedError{rejection.GetKind(), rejection.GetField(), rejection.GetProblem()}
}

// An UnavailableError says that a read had no answer, or that a transaction was never sent.
type UnavailableError struct{ Cause error }

func (e *UnavailableError) Error() string { return "ledgerline: unavailable: " + e.Cause.Error() }
func (e *UnavailableError) Unwrap() error { return e.Cause }

// An UnknownError says that the transaction may have committed, or may yet. Call [Client.Resolve]
// until it gives an outcome. Never report a failure or use a new id meanwhile.
type UnknownError struct {
	ID    uuid.UUID
	Cause error
	// Refusal is set if the cluster would not say, as for an expired id or a revoked token. It is
	// not wrapped, so that no handler of rejections can take this error for one.
	Refusal *RejectedError
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("ledgerline: transaction %s may have committed: %v", e.ID, e.Cause)
}

func (e *UnknownError) Unwrap() error { return e.Cause }

// ErrClosed is the cause of the errors of a client that has been closed.
var ErrClosed = errors.New("the client is closed")

// outcome takes everything but a commit or an abort for "unknown".
func (e ending) outcome(id uuid.UUID) (Committed, error) {
	unknown := UnknownError{ID: id, Cause: e.cause}
	switch kind := e.reply.GetOutcome().GetKind().(type) {
	case *pb.Outcome_Committed:
		claimed := strings.Join(e.reply.GetOutcome().GetClaimed(), keySeparator)
		return Committed{id, Timestamp(kind.Committed), claimed}, nil
	case *pb.Outcome_Aborted:
		aborted, at := abortedError(id, kind.Aborted), e.reply.GetOutcome().GetAt()
		aborted.At = At{at.GetStore(), at.GetShard(), at.GetPartition(), at.GetKey()}
		return Committed{}, aborted
	case *pb.Outcome_Unknown:
		unknown.Cause = errors.New(kind.Unknown)
	}
	if rejection := e.reply.GetRejected(); rejection != nil {
		unknown.Refusal = rejectedError(rejection)
		unknown.Cause = fmt.Errorf("%s: %s", rejection.GetField(), rejection.GetProblem())
	}
	return Committed{}, new(unknown)
}
