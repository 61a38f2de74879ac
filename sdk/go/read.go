package ledgerline

import (
	"context"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	pb "ledgerline/ledgerlinepb"
)

// A Reader answers reads, all as of one instant, which it returns. A [Client], a [Snapshot] and a
// [Tx] are Readers.
type Reader interface {
	Read(ctx context.Context, reads ...Read) (Timestamp, error)
	// pinned returns a Reader that goes on at the instant of an earlier Read.
	pinned(at Timestamp) Reader
}

// A Query is a question whose answer is a T.
type Query[T any] struct {
	message *pb.Read
	decode  func(*pb.Answer) T
	err     error
}

// RawQuery makes a Query of any read that the schema has.
func RawQuery(message *pb.Read) Query[*pb.Answer] {
	decode := func(answer *pb.Answer) *pb.Answer { return answer }
	return Query[*pb.Answer]{message: proto.CloneOf(message), decode: decode}
}

// From asks this one question.
func (q Query[T]) From(ctx context.Context, reader Reader) (answer T, err error) {
	_, err = reader.Read(ctx, q.Into(&answer))
	return answer, err
}

// Into says where the answer goes, so that several questions can be asked together.
func (q Query[T]) Into(answer *T) Read {
	return Read{q.message, func(message *pb.Answer) { *answer = q.decode(message) }, q.err}
}

// A Read is a question, and the place for its answer. See [Query.Into].
type Read struct {
	message *pb.Read
	deliver func(*pb.Answer)
	err     error
}

// A Scan is a question whose answer comes in pages.
type Scan[T any] struct {
	page func(position) Query[Page[T]]
	position
}

type position struct {
	after, before *string
	reverse       bool
	limit         *uint32
}

// A Page is a part of a scan. A short or empty page may still have a Next.
type Page[T any] struct {
	Items []T
	// Next is for [Scan.After], or in reverse for [Scan.Before]. It is empty on the last page.
	Next string
}

// After starts the scan after a key, or after the Next of an earlier page.
func (s Scan[T]) After(next string) Scan[T] {
	s.after = &next
	return s
}

// Before ends the scan before a key. For entries, either bound may be a timestamp's text.
func (s Scan[T]) Before(key string) Scan[T] {
	s.before = &key
	return s
}

// Reverse has the scan go from its end to its start.
func (s Scan[T]) Reverse() Scan[T] {
	s.reverse = true
	return s
}

func (s Scan[T]) from(next string) Scan[T] {
	if s.reverse {
		return s.Before(next)
	}
	return s.After(next)
}

// Limit sets the most items in one page. The default is 100.
func (s Scan[T]) Limit(items uint32) Scan[T] {
	s.limit = &items
	return s
}

// Page asks for the scan's first page.
func (s Scan[T]) Page() Query[Page[T]] { return s.page(s.position) }

// All yields the items of every page, as of the first page's snapshot. An error ends it.
func (s Scan[T]) All(ctx context.Context, reader Reader) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for rest, reader := s, reader; ; {
			var page Page[T]
			snapshot, err := reader.Read(ctx, rest.Page().Into(&page))
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if page.Next == "" {
				return
			}
			rest, reader = rest.from(page.Next), reader.pinned(snapshot)
		}
	}
}

type pageMessage[M any] interface {
	GetItems() []M
	GetNext() string
}

func pageOf[M, T any](message pageMessage[M], convert func(M) T) Page[T] {
	page := Page[T]{make([]T, len(message.GetItems())), message.GetNext()}
	for index, item := range message.GetItems() {
		page.Items[index] = convert(item)
	}
	return page
}

// Read reads at an instant after every commit that has been acknowledged so far.
func (c *Client) Read(ctx context.Context, reads ...Read) (Timestamp, error) {
	response, err := c.read(ctx, nil, reads)
	return Timestamp(response.GetSnapshot()), err
}

// TimestampAt returns a timestamp above every commit before that second, and below every other.
// The date must have passed.
func (c *Client) TimestampAt(ctx context.Context, date time.Time) (Timestamp, error) {
	response, err := c.sendRead(ctx, &pb.ReadRequest{TimestampAtMs: new(uint64(max(date.UnixMilli(), 0)))})
	return Timestamp(response.GetSnapshot()), err
}

// A Snapshot reads at one instant of the past. Snapshots last for about a minute.
type Snapshot struct {
	client *Client
	at     uint64
}

// At returns the snapshot of an earlier read, or of a commit.
func (c *Client) At(at Timestamp) Snapshot { return Snapshot{c, uint64(at)} }

// Read implements [Reader].
func (s Snapshot) Read(ctx context.Context, reads ...Read) (Timestamp, error) {
	response, err := s.client.read(ctx, &s.at, reads)
	return Timestamp(response.GetSnapshot()), err
}

func (c *Client) pinned(at Timestamp) Reader { return c.At(at) }
func (s Snapshot) pinned(Timestamp) Reader   { return s }

func (c *Client) read(ctx context.Context, snapshot *uint64, reads []Read) (*pb.ReadResponse, error) {
	request := &pb.ReadRequest{Snapshot: snapshot, Reads: make([]*pb.Read, len(reads))}
	for index, read := range reads {
		if read.err != nil {
			return nil, &RejectedError{KindInvalid, fmt.Sprintf("reads[%d]", index), read.err.Error()}
		}
		request.Reads[index] = read.message
	}
	response, err := c.sendRead(ctx, request)
	if err == nil {
		err = c.resume(ctx, request.Reads, response.Results)
	}
	if err != nil {
		return nil, err
	}
	for index, answer := range response.Results {
		reads[index].deliver(answer)
	}
	return response, nil
}

// resume goes on with past balances until each has its answer.
func (c *Client) resume(ctx context.Context, reads []*pb.Read, answers []*pb.Answer) error {
	for {
		var open []int
		var again []*pb.Read
		for index, answer := range answers {
			if progress := answer.GetResume(); progress != "" && reads[index].GetBalanceBefore() != nil {
				read := proto.CloneOf(reads[index])
				read.GetBalanceBefore().Resume = &progress
				open, again = append(open, index), append(again, read)
			}
		}
		if open == nil {
			return nil
		}
		later, err := c.sendRead(ctx, &pb.ReadRequest{Reads: again})
		if err != nil {
			return err
		}
		for place, index := range open {
			answers[index] = later.Results[place]
		}
	}
}

func (c *Client) sendRead(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	call, err := newCall(&pb.Call{Request: &pb.Call_Read{Read: request}}, nil, c.deadline(ctx))
	if err != nil {
		return nil, err
	}
	end := c.dispatcher.do(ctx, call)
	response := end.reply.GetRead()
	switch {
	case end.reply.GetRejected() != nil:
		return nil, rejectedError(end.reply.GetRejected())
	case response == nil:
		return nil, &UnavailableError{end.cause}
	case len(response.Results) != len(request.Reads):
		return nil, &UnavailableError{errStray}
	}
	logWarnings(response.Warnings)
	return response, nil
}
