package ledgerline

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "ledgerline/ledgerlinepb"
)

const reconnectInterval = 200 * time.Millisecond

var probe = &pb.Call{Tag: probeTag, TimeoutMs: 1000, Request: &pb.Call_Leaders{Leaders: &pb.Empty{}}}

// keepStreamOpen does all the I/O of one link, until ctx ends.
func keepStreamOpen(ctx context.Context, d *dispatcher, l *link) {
	for isOpen := true; isOpen; isOpen = sleep(ctx, reconnectInterval) {
		failure := status.Convert(runStream(ctx, d, l))
		d.streamEnded(l, errors.New(failure.Message()), rejectionIn(failure))
	}
}

func runStream(ctx context.Context, d *dispatcher, l *link) error {
	var writer sync.WaitGroup
	ctx, hangUp := context.WithCancelCause(ctx)
	stream, err := d.streamOpening(l, hangUp).open(ctx, &l.inflow)
	if err == nil {
		writer.Go(func() { write(ctx, d, l, stream) })
	}
	for err == nil {
		var replies *pb.Replies
		if replies, err = stream.Recv(); err == nil {
			d.takeReplies(l, replies)
		}
	}
	hangUp(err)
	writer.Wait()
	return context.Cause(ctx)
}

// write sends whatever is queued when the stream can take more, so batches grow with the load and
// need no timer. If a send fails, Recv says why.
func write(ctx context.Context, d *dispatcher, l *link, stream pb.Ledgerline_StreamClient) {
	for {
		probes, batch := d.nextBatch(l)
		if !probes && len(batch) == 0 {
			select {
			case <-l.wake:
				continue
			case <-ctx.Done():
				return
			}
		}
		calls := &pb.Calls{}
		if probes {
			calls.Calls = []*pb.Call{probe}
		}
		// Unknown fields are written out as they are, so the calls are not encoded a second time.
		calls.ProtoReflect().SetUnknown(batch)
		if stream.Send(calls) != nil {
			return
		}
	}
}

func rejectionIn(failure *status.Status) *pb.Rejection {
	problem := strings.TrimPrefix(failure.Message(), "token: ")
	switch failure.Code() {
	case codes.Unauthenticated:
		return &pb.Rejection{Kind: KindUnauthenticated, Field: "token", Problem: problem}
	case codes.PermissionDenied:
		return &pb.Rejection{Kind: KindForbidden, Field: "token", Problem: problem}
	}
	return nil
}
