package ledgerline

import (
	"errors"
	"math"

	"google.golang.org/protobuf/proto"

	pb "ledgerline/ledgerlinepb"
)

// Claim puts value in the best count adjacent seats that hold from, or aborts the transaction with
// [NoneLeft]. It must be the first operation. [Committed.Claimed] says which seats they were.
func (s KV) Claim(partition string, count int, from, value string) Op {
	claim := &pb.KvClaim{Partition: partition, Count: clamped(count), From: from, Value: value}
	return Op{message: &pb.Op{Store: string(s), Action: &pb.Op_Claim{Claim: claim}}}
}

// ListIn returns the claim, made to list its seats in a new top-level field of the document that the
// operation with this index puts or patches.
func (o Op) ListIn(op int, field string) Op {
	return o.withClaim(func(claim *pb.KvClaim) { claim.ListIn = &pb.ListIn{Op: clamped(op), Field: field} })
}

// ReleaseIn returns the claim, made to have its seats given back by the [KV.SetTimer] with this index.
func (o Op) ReleaseIn(op int) Op {
	return o.withClaim(func(claim *pb.KvClaim) { claim.ReleaseIn = new(clamped(op)) })
}

func (o Op) withClaim(change func(*pb.KvClaim)) Op {
	if o.message.GetClaim() == nil {
		return Op{o.message, errors.Join(o.err, errors.New("only a claim can list or release seats"))}
	}
	with := Op{proto.CloneOf(o.message), o.err}
	change(with.message.GetClaim())
	return with
}

// clamped keeps a number that is out of range from wrapping into one that the cluster would accept.
func clamped(number int) uint32 {
	return uint32(min(uint64(number), math.MaxUint32))
}
