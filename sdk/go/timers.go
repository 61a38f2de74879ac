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
	decode := func(answer *pb.Answer) *Timer { return timerOf(answer.GetTimer()) }
	return Query[*Timer]{message: &pb.Read{Store: string(s), Query: get}, decode: decode}
}

// A TimerItem is a timer, and where it is.
type TimerItem struct {
	Partition, Key string
	Timer
}

// A TimerState says which timers a scan lists.
type TimerState int

// A timer has failed if its transaction was refused.
const (
	AnyTimers TimerState = iota
	PendingTimers
	FailedTimers
)

// Timers asks for a partition's timers, in order of key.
func (s KV) Timers(partition string, state TimerState) Scan[TimerItem] {
	return s.timers(&partition, state)
}

// AllTimers asks for the whole store's timers, in no order.
func (s KV) AllTimers(state TimerState) Scan[TimerItem] { return s.timers(nil, state) }

func (s KV) timers(partition *string, state TimerState) Scan[TimerItem] {
	return Scan[TimerItem]{page: func(at position) Query[Page[TimerItem]] {
		scan := &pb.TimerScan{Partition: partition, After: at.after, Limit: at.limit}
		if state != AnyTimers {
			scan.Failed = new(state == FailedTimers)
		}
		query := Query[Page[TimerItem]]{
			message: &pb.Read{Store: string(s), Query: &pb.Read_TimerScan{TimerScan: scan}},
			decode:  func(answer *pb.Answer) Page[TimerItem] { return pageOf(answer.GetTimerScan(), timerItemOf) },
		}
		if at.before != nil || at.reverse {
			query.err = errors.New("neither Before nor Reverse applies to timers")
		}
		return query
	}}
}

func timerItemOf(message *pb.TimerItem) TimerItem {
	item := TimerItem{Partition: message.GetPartition(), Key: message.GetKey()}
	if timer := timerOf(message.GetTimer()); timer != nil {
		item.Timer = *timer
	}
	return item
}

func timerOf(message *pb.Timer) *Timer {
	if message == nil || message.DueMs == nil {
		return nil
	}
	timer := &Timer{Due: time.UnixMilli(int64(*message.DueMs)), Version: Timestamp(message.Version)}
	if message.Failure != nil {
		timer.Failure = abortedError(uuid.Nil, message.Failure)
	}
	return timer
}
