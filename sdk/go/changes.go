package ledgerline

import (
	"context"
	"errors"
	"iter"
	"math"
	"strings"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "ledgerline/ledgerlinepb"
)

// A coordinator that is well sends a page every second, if only an empty one.
const feedSilence = 3 * time.Second

var errMoved = errors.New("the client has moved to another cluster")

// A Change is a committed transaction, with its operations on the stores that were asked for.
type Change struct {
	Committed
	Ops []*pb.Op
}

// Changes is a page of the change feed, in commit order.
type Changes struct {
	Transactions []Change
	// Through is the cursor to save. Nothing else has committed, or ever will, at or below it.
	Through Timestamp
}

// Changes yields pages of the transactions that commit after the timestamp, which is 0 for the
// cluster's beginning. Without stores it has all that the token may read. It goes on through another
// coordinator if one fails, and ends only with an error, as when the client is closed.
func (c *Client) Changes(ctx context.Context, after Timestamp, stores ...string) iter.Seq2[Changes, error] {
	return c.changes(ctx, after, nil, stores)
}

// ChangesWithin is like [Client.Changes], with only the operations on partitions that begin with the
// prefix, and the transfers from or to such accounts.
func (c *Client) ChangesWithin(ctx context.Context, after Timestamp, partitionPrefix string, stores ...string) iter.Seq2[Changes, error] {
	return c.changes(ctx, after, &partitionPrefix, stores)
}

func (c *Client) changes(ctx context.Context, after Timestamp, prefix *string, stores []string) iter.Seq2[Changes, error] {
	return func(yield func(Changes, error) bool) {
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		defer context.AfterFunc(c.dispatcher.lifetime, func() { end(ErrClosed) })()
		request, heard, failed := &pb.ChangesRequest{After: uint64(after), Stores: stores, PartitionPrefix: prefix}, time.Now(), ""
		take := func(page *pb.ChangePage) bool {
			isWanted := yield(changesIn(page), nil)
			request.After, heard, failed = page.GetThrough(), time.Now(), ""
			return isWanted
		}
		for {
			source := c.dispatcher.feedSource(failed)
			err := c.dispatcher.follow(ctx, source, request, take)
			// However short the timeout, one coordinator's silence does not end the feed.
			isLate := failed != "" && time.Since(heard) > c.timeout
			failed = source.address
			if err == nil {
				return
			} else if rejection := feedRejectionIn(status.Convert(err)); rejection != nil {
				yield(Changes{}, rejectedError(rejection))
				return
			} else if isLate || !sleep(ctx, reconnectInterval) {
				yield(Changes{}, &UnavailableError{errors.Join(context.Cause(ctx), err)})
				return
			}
		}
	}
}

// follow returns nil once take has returned false.
func (d *dispatcher) follow(ctx context.Context, source endpoint, request *pb.ChangesRequest, take func(*pb.ChangePage) bool) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var flow inflow
	silence, ended := time.NewTicker(feedSilence), ctx.Done()
	go func() {
		for {
			select {
			case <-ended:
				return
			case <-silence.C:
				if !flow.take() {
					hangUp()
				}
			}
		}
	}()
	ctx, service, err := source.connect(ctx, &flow)
	if err != nil {
		return err
	}
	stream, err := service.Changes(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	for {
		page, err := stream.Recv()
		silence.Stop()
		if source.learntFrom != nil && source.learntFrom.GetCluster() != d.cluster() {
			return errMoved
		} else if err != nil || !take(page) {
			return err
		}
		flow.reset()
		silence.Reset(feedSilence)
	}
}

func changesIn(page *pb.ChangePage) Changes {
	changes := Changes{Through: Timestamp(page.GetThrough())}
	for _, it := range page.GetTransactions() {
		id, _ := uuid.FromBytes(it.GetId())
		changes.Transactions = append(changes.Transactions, Change{Committed{ID: id, Timestamp: Timestamp(it.GetTimestamp())}, it.GetOps()})
	}
	return changes
}

func feedRejectionIn(failure *status.Status) *pb.Rejection {
	field, problem, _ := strings.Cut(failure.Message(), ": ")
	switch failure.Code() {
	case codes.InvalidArgument:
		return &pb.Rejection{Kind: KindInvalid, Field: field, Problem: problem}
	case codes.OutOfRange:
		return &pb.Rejection{Kind: KindSnapshotExpired, Field: field, Problem: problem}
	}
	return rejectionIn(failure)
}
