package ledgerline

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "ledgerline/ledgerlinepb"
)

// An Op is one operation of a transaction. It never changes once made. If it was made from bad
// input, the commit returns a [*RejectedError].
type Op struct {
	message *pb.Op
	err     error
}

// RawOp makes an Op of any operation that the schema has.
func RawOp(message *pb.Op) Op { return Op{message: proto.CloneOf(message)} }

// A Condition is something that must hold of a key or a document. See [Op.If].
type Condition struct {
	message *pb.Condition
	err     error
}

var (
	// Absent holds if the key does not exist.
	Absent = Condition{message: &pb.Condition{Kind: &pb.Condition_Absent{Absent: &pb.Empty{}}}}
	// Present holds if the key exists.
	Present = Condition{message: &pb.Condition{Kind: &pb.Condition_Present{Present: &pb.Empty{}}}}
)

// Version holds if that commit was the last to change the key.
func Version(version Timestamp) Condition {
	return Condition{message: &pb.Condition{Kind: &pb.Condition_Version{Version: uint64(version)}}}
}

// Equals holds if the key has this string.
func Equals(value string) Condition {
	return equals(&pb.Value{Kind: &pb.Value_Text{Text: value}})
}

// EqualsCounter holds if the key is a counter with this value.
func EqualsCounter(value int64) Condition {
	return equals(&pb.Value{Kind: &pb.Value_Counter{Counter: value}})
}

// EqualsDocument holds if the document is equal to body.
func EqualsDocument(body any) Condition {
	text, err := documentText(body)
	return Condition{Equals(text).message, err}
}

func equals(value *pb.Value) Condition {
	return Condition{message: &pb.Condition{Kind: &pb.Condition_Equals{Equals: value}}}
}

// If returns the operation with a condition. Unless that holds, the transaction is aborted with
// [ConditionFailed]. An operation on a key or a document can have one condition.
func (o Op) If(condition Condition) Op {
	with := Op{&pb.Op{Store: o.message.GetStore()}, errors.Join(o.err, condition.err)}
	if condition.message == nil {
		with.err = errors.New("the condition is the zero value")
	} else if kv := o.message.GetKv(); kv != nil && kv.Condition == nil {
		with.message.Action = &pb.Op_Kv{Kv: &pb.KvOp{
			Partition: kv.Partition, Key: kv.Key, Change: kv.Change, Condition: condition.message,
		}}
	} else if doc := o.message.GetDoc(); doc != nil && doc.Condition == nil {
		with.message.Action = &pb.Op_Doc{Doc: &pb.DocOp{
			Partition: doc.Partition, Key: doc.Key, Change: doc.Change, Condition: condition.message,
		}}
	} else {
		with.err = errors.New("only a key or a document can have a condition, and only one")
	}
	return with
}

func commitRequest(ops []Op) (*pb.CommitRequest, error) {
	request := &pb.CommitRequest{Ops: make([]*pb.Op, len(ops))}
	for index, op := range ops {
		if op.err != nil {
			return nil, &RejectedError{KindInvalid, fmt.Sprintf("ops[%d]", index), op.err.Error()}
		}
		request.Ops[index] = op.message
	}
	return request, nil
}
