package ledgerline

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "ledgerline/ledgerlinepb"
)

const (
	mostRequestBytes     = 4 << 20
	longestServerTimeout = time.Minute
	// The coordinator is told to finish up to this much early, so that its answer arrives in time.
	answerMargin = 100 * time.Millisecond
	// While others wait, a call is not sent with less time left than this, or than a quarter of
	// its timeout. Under overload that would be work wasted.
	leastTimeLeft = 750 * time.Millisecond
)

// A call is one request, from when it is made until it ends. The dispatcher's mutex guards it.
type call struct {
	// encoded is a pb.Call without its tag and timeout. Every resend has these very bytes.
	encoded []byte
	// id is nil for a read.
	id []byte
	// isQuestion is true of a lookup or a resolve, which never waits behind commits and reads.
	isQuestion bool
	// awaitsDate is true of a call that is never sent, and ends once the clock has been checked.
	awaitsDate     bool
	made, deadline time.Time
	done           chan struct{}

	tag   uint64
	state callState
	// link is where the call is queued or in flight.
	link *link
	// since is when the call left, or while it rests, when it may go again.
	since time.Time
	ending
}

type callState int

const (
	// A call rests after it was turned away, or while no coordinator can be reached.
	resting callState = iota
	queued
	inWindow
	// A stuck call is in flight, but has waited so long that it no longer counts against the window.
	stuck
	ended
)

// An ending has either the reply or the cause of there being none.
type ending struct {
	reply *pb.Reply
	cause error
	sends int
}

// newCall refuses what would break the stream that other calls share.
func newCall(request *pb.Call, id []byte, deadline time.Time) (*call, error) {
	field := "ops"
	if id == nil {
		field = "reads"
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, &RejectedError{KindInvalid, field, err.Error()}
	}
	if len(encoded) > mostRequestBytes {
		problem := fmt.Sprintf("is too large: the limit is %d bytes", mostRequestBytes)
		return nil, &RejectedError{KindTooLarge, field, problem}
	}
	return &call{
		encoded: encoded, id: id, isQuestion: id != nil && request.GetCommit() == nil,
		made: time.Now(), deadline: deadline, done: make(chan struct{}),
	}, nil
}

func (c *call) isInFlight() bool { return c.state == inWindow || c.state == stuck }

func (c *call) isTooLateToSend(now time.Time) bool {
	return c.deadline.Sub(now) < min(leastTimeLeft, c.deadline.Sub(c.made)/4)
}

var (
	errStray      = errors.New("an answer was about another call")
	errTurnedAway = map[pb.Unavailable]error{
		pb.Unavailable_UNAVAILABLE_OVERLOADED: errors.New("the cluster is overloaded"),
		pb.Unavailable_UNAVAILABLE_STALLED:    errors.New("a part of the cluster is behind or away"),
		pb.Unavailable_UNAVAILABLE_CONGESTED:  errors.New("a part of the cluster is overloaded"),
	}
	errNoAnswer = errors.New("the cluster had no answer in time")
)

// whyNotAnsweredBy returns nil if the reply ends the call.
func (c *call) whyNotAnsweredBy(reply *pb.Reply) error {
	switch response := reply.GetResponse().(type) {
	case *pb.Reply_Rejected:
		return nil
	case *pb.Reply_Read:
		if c.id == nil {
			return nil
		}
	case *pb.Reply_Outcome:
		if c.id != nil && bytes.Equal(response.Outcome.GetId(), c.id) && response.Outcome.Kind != nil {
			return nil
		}
	case *pb.Reply_Unavailable:
		if err, ok := errTurnedAway[response.Unavailable]; ok {
			return err
		}
		return errNoAnswer
	}
	return errStray
}

// appendTo adds the call to an encoded pb.Calls.
func (c *call) appendTo(batch []byte, now time.Time) []byte {
	const callsField, tagField, timeoutField = 1, 1, 2
	left := c.deadline.Sub(now)
	timeout := min(left-min(answerMargin, left/10), longestServerTimeout)
	head := make([]byte, 0, 24)
	head = protowire.AppendVarint(protowire.AppendTag(head, tagField, protowire.VarintType), c.tag)
	head = protowire.AppendTag(head, timeoutField, protowire.VarintType)
	head = protowire.AppendVarint(head, uint64(max(1, timeout.Milliseconds())))
	batch = protowire.AppendTag(batch, callsField, protowire.BytesType)
	batch = protowire.AppendVarint(batch, uint64(len(head)+len(c.encoded)))
	return append(append(batch, head...), c.encoded...)
}
