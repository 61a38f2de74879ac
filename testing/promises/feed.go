package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

type Change struct {
	ID, Timestamp string
	Ops           []Op
}

// A Page is one answer of the change feed. Of the background load's transactions it keeps only the timestamps.
type Page struct {
	After, Through, Detail string
	Transactions           []Change
	Stamps                 []uint64
}

// Feed is how far the reader that follows the whole feed has come.
type Feed struct {
	through atomic.Uint64
	newest  atomic.Uint64 // the last recorded commit that it has read
	mu      sync.Mutex
	marks   []string // a recorded commit's timestamp from each page
}

func (w *Workload) changes(tag, after string, limit int) *Call {
	var answer struct {
		Through, Detail string
		Transactions    []struct {
			ID, Timestamp string
			Ops           json.RawMessage
		}
	}
	node, page := w.cluster.anyCoordinator(), &Page{After: after}
	call := &Call{Kind: "changes", Tag: tag, Ref: node.Name, Start: now(), Page: page}
	call.Status = fetch("GET", fmt.Sprintf("%s/v1/changes?after=%s&wait_ms=200&limit=%d", node.HTTP, after, limit), nil, 3*time.Second, &answer)
	call.End, page.Through, page.Detail = now(), answer.Through, answer.Detail
	for _, t := range answer.Transactions {
		if page.Stamps = append(page.Stamps, stamp(t.Timestamp)); isRecorded(t.Ops) {
			change := Change{ID: t.ID, Timestamp: t.Timestamp}
			check(json.Unmarshal(t.Ops, &change.Ops))
			page.Transactions = append(page.Transactions, change)
		}
	}
	if after != "now" {
		w.rec.add(call)
	}
	return call
}

// isRecorded tells the recorded clients' operations from the background's, by the names that they use.
func isRecorded(ops []byte) bool {
	return slices.ContainsFunc([]string{"partition", "account", "from"}, func(field string) bool { return bytes.Contains(ops, []byte(field+`":"p-`)) }) ||
		bytes.Contains(ops, []byte(`"store":"gifts`))
}

// follow reads the feed from now on, each page from any coordinator.
func (w *Workload) follow() {
	after := "now"
	turn := func() bool {
		call := w.changes("follower", after, 10000)
		if call.Status != 200 {
			return false
		}
		after = call.Page.Through
		w.feed.through.Store(stamp(after))
		if ours := call.Page.Transactions; len(ours) > 0 {
			w.feed.newest.Store(stamp(ours[len(ours)-1].Timestamp))
			w.feed.mu.Lock()
			defer w.feed.mu.Unlock()
			w.feed.marks = append(w.feed.marks, pick(ours).Timestamp)
		}
		return true
	}
	w.cluster.await("feed-kept", "the feed's first page", now(), turn)
	go func() {
		for ; ; time.Sleep(millis(20)) {
			turn()
		}
	}()
}

// mark draws a timestamp from the last so many hundredths of the pages.
func (f *Feed) mark(hundredths int) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.marks) == 0 {
		return "now"
	}
	return pick(f.marks[len(f.marks)*(100-hundredths)/100:])
}

// rewind reads a short page from anywhere in the past.
func (w *Workload) rewind() { w.changes("rewind", w.feed.mark(100), pick([]int{1, 7, 500})) }

// revisitFeed insists on pages from all over the past. A rewind gives up at once, so it would not notice a cursor that only ever times out.
func (w *Workload) revisitFeed() {
	w.feed.mu.Lock()
	left := slices.Collect(slices.Chunk(w.feed.marks, 1+len(w.feed.marks)/40))
	w.feed.mu.Unlock()
	w.cluster.await("feed-kept", fmt.Sprint("a page after each of ", len(left), " old cursors"), now(), func() bool {
		for len(left) > 0 && w.changes("revisit", left[0][0], 500).Status == 200 {
			left = left[1:]
		}
		return len(left) == 0
	})
}

// drainFeed waits until the follower has all that has committed so far.
func (w *Workload) drainFeed() {
	var goal uint64
	w.cluster.await("feed-kept", "the follower at the feed's end", now(), func() bool {
		if goal == 0 {
			goal = stamp(w.read("drain", "", "", balance("p-mint")).Ans.Snapshot)
		}
		return goal != 0 && w.feed.through.Load() >= goal
	})
}

// feed wants each page to be in order, and to have exactly the commits between its bounds, as they were sent.
func (j *Judge) feed() {
	beyond := func(at uint64) int {
		return sort.Search(len(j.commits), func(i int) bool { return j.commits[i].at > at })
	}
	for _, c := range j.calls {
		if c.Kind != "changes" {
			continue
		}
		page := c.Page
		j.expect("feed-kept", slices.Contains([]int{0, 200, 429, 503, 504}, c.Status), j.episodeAt(c.Start), c.Start.String(), c.Tag, c.Ref, c.Status, page.After, page.Detail)
		if c.Status != 200 {
			continue
		}
		after, through := stamp(page.After), stamp(page.Through)
		last, ordered := after, true
		for _, at := range page.Stamps {
			last, ordered = at, ordered && at > last
		}
		j.expect("feed", ordered && last <= through, "out of order", c.Start.String(), c.Ref, page.After, page.Through)
		var want, got []string
		for _, t := range j.commits[beyond(after):beyond(max(after, through))] {
			want = append(want, text(Change{t.req.ID, t.outcome.Ans.Timestamp, t.req.Ops}))
		}
		for _, change := range page.Transactions {
			got = append(got, text(change))
		}
		if slices.Equal(want, got) {
			j.expect("feed", true)
		} else {
			j.expect("feed", false, c.Start.String(), c.Tag, c.Ref, page.After, page.Through, len(want), len(got), "missing", without(want, got), "extra", without(got, want))
		}
	}
}
