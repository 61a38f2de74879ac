package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// The ways in which a transaction can be sent: alone with its id in the body or in Idempotency-Key, or in a batch that is answered whole or in lines.
const plain, keyed, whole, streamed = "", "keyed", "whole", "streamed"

var ways = []string{plain, keyed, whole, streamed}

// An Item is one transaction of a batch. One with the tag "invalid" must be rejected.
type Item struct {
	tag, ref string
	req      Request
}

// A Batch is what one request to /v1/batch was answered. Each of its valid transactions is also recorded as a commit.
type Batch struct {
	IDs     []string
	Invalid []int
	Replies []Reply
	Windows []int
	Ended   bool // the answer was read to its end
}

type Reply struct {
	Index, Status int
	ID            string
	Answer
}

// post gives each JSON object of an answer to a function as it arrives. The status is 0 if no answer began.
func post(url string, header http.Header, body any, timeoutMs int, each func(status int, object []byte)) (status int, ended bool) {
	ctx, cancel := context.WithTimeout(context.Background(), millis(timeoutMs+300))
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(must(json.Marshal(body)))))
	request.Header = header
	response, err := web.Do(request)
	if err != nil {
		return 0, false
	}
	defer response.Body.Close()
	for objects := json.NewDecoder(response.Body); ; {
		var object json.RawMessage
		if err := objects.Decode(&object); err != nil {
			return response.StatusCode, err == io.EOF
		}
		each(response.StatusCode, object)
	}
}

// send commits one transaction in some way.
func (c *Client) send(way string, node *Node, item Item) *Call {
	req := item.req
	req.TimeoutMs = cmp.Or(req.TimeoutMs, patience)
	switch way {
	case plain:
		return c.call("commit", item.tag, item.ref, node, req)
	case whole, streamed:
		return c.batch(way, node, []Item{item}, req.TimeoutMs)[0]
	}
	c.willWrite(req.Ops)
	sockets <- true
	call := &Call{Kind: "commit", Way: way, Tag: item.tag, Ref: item.ref, Node: node.Name, Req: req, Start: now()}
	req.ID = ""
	post(node.HTTP+"/v1/transactions", http.Header{"Idempotency-Key": {call.Req.ID}}, req, req.TimeoutMs, func(status int, object []byte) {
		var reply Reply
		check(json.Unmarshal(object, &reply))
		call.Status, call.Ans, call.Named = status, reply.Answer, reply.ID
	})
	call.End = now()
	<-sockets
	return c.record(call)
}

// batch sends some transactions together. Each one's call ends when its own result arrives.
func (c *Client) batch(way string, node *Node, items []Item, timeoutMs int) (calls []*Call) {
	sockets <- true
	batch, start, header := &Batch{}, now(), http.Header{}
	var all []Request
	for i, item := range items {
		c.willWrite(item.req.Ops)
		all, batch.IDs = append(all, item.req), append(batch.IDs, item.req.ID)
		calls = append(calls, &Call{Kind: "commit", Way: way, Tag: item.tag, Ref: item.ref, Node: node.Name, Req: item.req, Start: start})
		if item.tag == "invalid" {
			batch.Invalid = append(batch.Invalid, i)
		}
	}
	if way == streamed {
		header.Set("Accept", "application/x-ndjson")
	}
	status, ended := post(node.HTTP+"/v1/batch", header, map[string]any{"transactions": all, "timeout_ms": timeoutMs}, timeoutMs, func(_ int, object []byte) {
		var part struct {
			Window  int
			Results []Reply
		}
		check(json.Unmarshal(object, &part))
		batch.Replies, batch.Windows = append(batch.Replies, part.Results...), append(batch.Windows, part.Window)
		for _, reply := range part.Results {
			if reply.Outcome == "rejected" { // A lone commit's rejection has no outcome.
				reply.Outcome = ""
			}
			if i := reply.Index; i >= 0 && i < len(calls) {
				calls[i].Status, calls[i].Ans, calls[i].End = reply.Status, reply.Answer, now()
			}
		}
	})
	<-sockets
	batch.Ended = ended
	c.rec.add(&Call{Kind: "batch", Way: way, Node: node.Name, Start: start, End: now(), Status: status, Batch: batch})
	for _, call := range calls {
		if call.End = cmp.Or(call.End, now()); call.Tag != "invalid" {
			c.record(call)
		}
	}
	return calls
}

// errand is a checkout in the block on sale, a transfer in the bank in use, or a sale that adds to a hot counter.
func (w *Workload) errand() Item {
	item := Item{tag: "errand", req: Request{ID: newID()}}
	switch rand.N(3) {
	case 0:
		block, order := blockName(w.block.Load()), w.unique()
		item.tag, item.ref = "checkout", block
		item.req.Ops = []Op{put(block, fmt.Sprintf("%02d", rand.N(blockSeats)), order, absent), pay(buyer(rand.Int()), block, price),
			add(block+"/tally", "sold", 1), doc("put", block, order, map[string]string{"state": "paid", "seats": "1"}, absent)}
	case 1:
		bank, from := w.bank.Load(), rand.N(bankSize)
		item.req.Ops = []Op{pay(bankAccount(bank, from), bankAccount(bank, from+1), 1+rand.N(bankEach))}
	default:
		item.req.Ops = append(w.sale(rand.N(1<<20), w.unique()), add("p-hot-1", "errands", 1))
	}
	if rand.N(2) == 0 {
		item.req.TimeoutMs = sometimesHasty()
	}
	return item
}

func another(way string) string { return pick(without(ways, []string{way})) }

// pursue often resends a transaction in another way, whether or not it has an outcome, and sometimes reuses its id.
func (w *Workload) pursue(item Item, call *Call) {
	way := call.Way
	if !call.final() && rand.N(2) == 0 {
		call = w.send(another(way), w.cluster.goodCoordinator(), item)
	}
	if !w.settle(call).final() || rand.N(3) > 0 {
		return
	}
	time.Sleep(millis(rand.N(500)))
	w.send(another(way), w.cluster.anyCoordinator(), item)
	if id := item.req.ID; rand.N(3) == 0 {
		w.send(another(way), w.cluster.anyCoordinator(), Item{tag: "reuse", req: Request{ID: id, Ops: []Op{put("p-hot-0", "reused", id, nil)}}})
	}
}

// batcher sends transactions that may compete with each other. One may be there twice, and one may be invalid in its last operation.
func (w *Workload) batcher() {
	var items []Item
	for range 1 + rand.N(12) {
		items = append(items, w.errand())
	}
	if rand.N(3) == 0 {
		items = append(items, pick(items))
	}
	if rand.N(3) == 0 {
		items = append(items, Item{tag: "invalid", req: Request{ID: newID(), Ops: []Op{add("p-hot-1", "errands", 1), pay(buyer(0), buyer(1), -1)}}})
	}
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	calls := w.batch(pick([]string{whole, streamed}), w.cluster.anyCoordinator(), items, patience)
	parallel(len(items), len(items), func(i int) {
		if items[i].tag != "invalid" {
			w.pursue(items[i], calls[i])
		}
	})
}

// switcher sends one transaction in two ways at once.
func (w *Workload) switcher() {
	item, first := w.errand(), pick(ways)
	both := []string{first, another(first)}
	parallel(2, 2, func(i int) {
		time.Sleep(rand.N(millis(8)))
		w.pursue(item, w.send(both[i], w.cluster.anyCoordinator(), item))
	})
}

// wanderer is a resender that takes another way each time.
func (w *Workload) wanderer() {
	req, since := Request{ID: newID(), Ops: w.sale(rand.N(1<<20), w.unique()), TimeoutMs: pick([]int{250, 500})}, now()
	w.pending.Store(req.ID, since)
	defer w.pending.Delete(req.ID)
	for way := pick(ways); hopeful(since) && !w.send(way, w.cluster.goodCoordinator(), Item{tag: "resender", req: req}).final(); way = another(way) {
		time.Sleep(millis(50 + rand.N(100)))
	}
}

// batchedTwins puts two different transactions with one id in one batch.
func (w *Workload) batchedTwins() {
	id, since := newID(), now()
	twin := func() Item { return Item{tag: "twin", req: Request{ID: id, Ops: w.sale(rand.N(1<<20), w.unique())}} }
	items := []Item{twin(), twin()}
	calls := w.batch(pick([]string{whole, streamed}), w.cluster.goodCoordinator(), items, patience)
	parallel(2, 2, func(i int) {
		for call := calls[i]; hopeful(since) && !call.final() && call.Status != 422; {
			time.Sleep(millis(200))
			call = w.send(pick(ways), w.cluster.goodCoordinator(), items[i])
		}
	})
}

// waysIn judges what is particular to batches and to Idempotency-Key. All the other checks see their transactions as any others.
func (j *Judge) waysIn() {
	for _, c := range j.calls {
		if c.Kind == "batch" {
			j.expect("batches", slices.Contains([]int{0, 503, 504}, c.Status) || j.metALeavingNode(c) || c.Status == 200 && c.Batch.right(c.Way), c.Way, c.Status, c.Start.String(), c.Batch)
		}
		if c.Way == keyed && c.Ans.Outcome != "" {
			j.expect("keyed", c.Named == c.Req.ID, c)
		}
		if t := j.txns[c.Req.ID]; c.Kind == "commit" && c.Tag != "reuse" && c.final() && c.Way != t.outcome.Way {
			first := t.outcome.Ans
			j.expect("any-way", c.Ans.Outcome == first.Outcome && c.Ans.Timestamp == first.Timestamp && c.Ans.Reason == first.Reason && text(c.Ans.Op) == text(first.Op), t.outcome, c)
		}
	}
}

// right tells whether each transaction has its own result once, and no invalid one was run.
func (b *Batch) right(way string) bool {
	seen := map[int]bool{}
	for _, reply := range b.Replies {
		i := reply.Index
		if i < 0 || i >= len(b.IDs) || seen[i] || reply.ID != b.IDs[i] || (reply.Outcome == "rejected") != (reply.Status/100 == 4 && reply.Status != 409) {
			return false
		}
		if seen[i] = true; slices.Contains(b.Invalid, i) && reply.Status != 400 && reply.Status != 503 {
			return false
		}
	}
	return !slices.Contains(b.Windows, 0) && (way == streamed || len(b.Windows) <= 1) && (!b.Ended || len(seen) == len(b.IDs))
}
