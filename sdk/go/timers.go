package ledgerline

import (
	"errors"
	"time"

	"github.com/google/uuid"

	pb "ledgerline/ledgerlinepb"
)

// A Timer is one that has neither fired nor been cancelled.
type Timer struct {
	Due time.Time
	// Version is the commit that last changed it.
	Version Timestamp
	// Failure is set if its transaction was refused. Op is then among the timer's own operations.
	Failure *AbortedError
}

// SetTimer commits ops later, all or nothing, unless it is cancelled. The wait counts from the
// transaction's arrival, or from its id's date if that is later. It fails if the key has a timer.
func (s KV) SetTimer(partition, key string, after time.Duration, ops ...Op) Op {
	if after < 0 {
		return Op{err: errors.New("a timer's wait must not be negative")}
	}
	later, err := commitRequest(ops)
	afterMs := (uint64(after) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
	set := &pb.TimerSet{Partition: partition, Key: key, AfterMs: afterMs, Ops: later.GetOps()}
	return Op{&pb.Op{Store: string(s), Action: &pb.Op_TimerSet{TimerSet: set}}, err}
}

// CancelTimer removes a timer. It fails if the timer has fired, or there is none.
func (s KV) CancelTimer(partition, key string) Op {
	cancel := &pb.Op_TimerCancel{TimerCancel: &pb.Get{Partition: partition, Key: key}}
	return Op{message: &pb.Op{Store: string(s), Action: cancel}}
}

// Timer asks for a timer. The answer is nil if it has fired, was cancelled, or was never set.
func (s KV) Timer(partition, key string) Query[*Timer] {
	get := &pb.Read_TimerGet{TimerGet: &pb.Get{Partition: partition, Key: key}}
	return Query[*Timer]{message: &pb.Read{Store: string(s), Query: get}, decode: timerOf}
}

func timerOf(answer *pb.Answer) *Timer {
	message := answer.GetTimer()
	if message == nil || message.DueMs == nil {
		return nil
	}
	timer := &Timer{Due: time.UnixMilli(int64(*message.DueMs)), Version: Timestamp(message.Version)}
	if message.Failure != nil {
		timer.Failure = abortedError(uuid.Nil, message.Failure)
	}
	return timer
}
