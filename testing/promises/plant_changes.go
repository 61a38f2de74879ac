package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// These checks and plants are added for a history that was recorded with -change.
var changeChecks = strings.Fields(`heals refounds-5s takeover-5s reshapes feed feed-kept backs-up restored restored-ids timers timers-5s`)

func tooSlow(what, name string, took time.Duration, status int) plant {
	return plant{what, name, func(j *Judge, _ *Call, more *[]*Call) bool {
		start := calm(j, more)
		*more = append(*more, &Call{Kind: "awaited", Tag: name, Start: start, End: start + took, Status: status})
		return true
	}}
}

// inPage doctors a page that has a transaction with some tag.
func inPage(what, name, tag string, doctor func(j *Judge, page *Page, at int)) plant {
	return plant{what, name, func(j *Judge, c *Call, _ *[]*Call) bool {
		if c.Kind != "changes" || c.Status != 200 {
			return false
		}
		at := slices.IndexFunc(c.Page.Transactions, func(change Change) bool { t := j.txns[change.ID]; return t != nil && t.first.Tag == tag })
		if at >= 0 {
			doctor(j, c.Page, at)
		}
		return at >= 0
	}}
}

// lapsedCart adds a restore to just before a cart's payment, in which the cart has lapsed.
func lapsedCart(what, from string, isListed bool) plant {
	return plant{what, "restored", func(j *Judge, c *Call, more *[]*Call) bool {
		if !lone(j, c, "cart-paid") || !c.committed() {
			return false
		}
		at := fmt.Sprintf("%016x", stamp(c.Ans.Timestamp)-1)
		if isListed {
			*more = append(*more, &Call{Kind: "undone", Tag: c.Ref, Ref: at, End: c.End})
		}
		lapsed := &Call{Kind: "read", Status: 200, Req: Request{Reads: viewCart(c.Ref)}, Ans: Answer{Results: make([]Result, 4)}}
		*more = append(*more, &Call{Kind: "restored", Tag: from, Ref: at, End: c.End, Inner: lapsed})
		return true
	}}
}

// inRestore adds an answer of a cluster that was restored to some instant, made from a call of the original.
func inRestore(what, name string, answer func(j *Judge, c *Call) (at string, suits bool)) plant {
	return plant{what, name, func(j *Judge, c *Call, more *[]*Call) bool {
		inner := clone(c)
		at, suits := answer(j, inner)
		*more = append(*more, &Call{Kind: "restored", Ref: at, End: c.End, Inner: inner})
		return suits
	}}
}

func firstWith(j *Judge, tag string, committed bool) *Txn {
	return j.txns[j.calls[slices.IndexFunc(j.calls, func(c *Call) bool { return c.Tag == tag && c.final() && c.committed() == committed })].Req.ID]
}

var changePlants = []plant{
	tooSlow("a group was whole again only after 121 s", "heals", 121*time.Second, 200),
	tooSlow("a shard was refounded after 5.1 s", "refounds-5s", millis(5100), 200),
	tooSlow("a shard waited 5.1 s for a closed group", "takeover-5s", millis(5100), 200),
	tooSlow("a split never ended", "reshapes", time.Second, 500),
	tooSlow("a backup could not be restored", "backs-up", time.Second, 500),
	tooSlow("an old cursor never got its page", "feed-kept", time.Second, 500),
	inPage("the feed left out a sale", "feed", "checkout", func(_ *Judge, page *Page, at int) {
		page.Transactions = slices.Delete(page.Transactions, at, at+1)
	}),
	inPage("the feed had part of a sale", "feed", "checkout", func(_ *Judge, page *Page, at int) {
		page.Transactions[at].Ops = page.Transactions[at].Ops[1:]
	}),
	inPage("the feed had an aborted sale", "feed", "checkout", func(j *Judge, page *Page, _ int) {
		t := firstWith(j, "checkout", false)
		page.Transactions = append(page.Transactions, Change{t.req.ID, page.Through, t.req.Ops})
	}),
	inPage("the feed had one of the background's sales twice", "feed", "checkout", func(_ *Judge, page *Page, _ int) {
		page.Stamps = slices.Insert(page.Stamps, 0, page.Stamps[0])
	}),
	{"a fresh cursor was called expired", "feed-kept", func(_ *Judge, c *Call, more *[]*Call) bool {
		*more = append(*more, &Call{Kind: "changes", End: c.End, Status: 410, Page: &Page{}})
		return true
	}},
	inPage("a timer fired twice", "timers", "fired", func(_ *Judge, page *Page, at int) {
		page.Transactions = append(page.Transactions, Change{newID(), "ffffff0000000000", page.Transactions[at].Ops})
	}),
	inPage("a timer fired without its last operation", "timers", "fired", func(_ *Judge, page *Page, at int) {
		page.Transactions[at].Ops = page.Transactions[at].Ops[:4]
	}),
	{"a cart was both paid for and undone", "timers", func(j *Judge, c *Call, _ *[]*Call) bool {
		suits := lone(j, c, "cart-paid") && !c.committed()
		c.Status, c.Ans = 200, Answer{Outcome: "committed", Timestamp: "ffffff0000000000"}
		return suits
	}},
	{"a timer fired early", "timers", func(j *Judge, c *Call, _ *[]*Call) bool {
		if c.Kind != "cart" {
			return false
		}
		at := slices.IndexFunc(j.commits, func(t *Txn) bool { return t.first.Tag == "fired" && t.first.Ref == c.Ref })
		c.Start = c.End + 1
		return at >= 0
	}},
	{"a timer was 5.1 s late", "timers-5s", func(j *Judge, c *Call, more *[]*Call) bool {
		c.Start = calm(j, more)
		c.End = c.Start + millis(5100)
		return c.Kind == "cart"
	}},
	{"a backup ended before an acknowledged commit", "restored", func(j *Judge, _ *Call, more *[]*Call) bool {
		start := calm(j, more)
		*more = append(*more, &Call{Kind: "backup", Ref: j.commits[len(j.commits)-2].outcome.Ans.Timestamp, Start: start, End: start})
		return true
	}},
	inRestore("a restore lacked an order", "restored", func(_ *Judge, c *Call) (string, bool) {
		return c.Ans.Snapshot, audits(c, "orders", "p-block") && dropLast(&c.Ans.Results[0])
	}),
	inRestore("a restore had seats from after its instant", "restored", func(j *Judge, c *Call) (string, bool) {
		return j.commits[0].outcome.Ans.Timestamp, audits(c, "seats", "p-block") && len(c.Ans.Results[0].Items) > 0
	}),
	inRestore("a restore lost an open cart's timer", "restored", func(_ *Judge, c *Call) (string, bool) {
		suits := isRead(c, "cart") && c.Ans.Results[0].State == "pending"
		if suits {
			c.Ans.Results[0] = Result{}
		}
		return c.Ans.Snapshot, suits
	}),
	inRestore("a restore stopped the timer of a cart with no payment", "restored", func(_ *Judge, c *Call) (string, bool) {
		suits := isRead(c, "cart") && c.Ans.Results[0].State == "pending"
		if suits {
			c.Ans.Results[0].State = "failed"
		}
		return c.Ans.Snapshot, suits
	}),
	lapsedCart("a restore let a cart lapse whose payment it had", "backup", true),
	lapsedCart("a restore forgot a payment, and let its cart lapse", "archive", false),
	inRestore("a restore called a later commit cancelled", "restored-ids", func(j *Judge, c *Call) (string, bool) {
		suits := lone(j, c, "checkout") && c.committed()
		c.Kind, c.Ans = "resolve", Answer{Outcome: "aborted", Reason: "cancelled"}
		return j.commits[0].outcome.Ans.Timestamp, suits
	}),
	inRestore("a restore forgot the id of a commit that it has", "restored-ids", func(j *Judge, c *Call) (string, bool) {
		at, suits := c.Ans.Timestamp, lone(j, c, "checkout") && c.committed()
		c.Kind, c.Status, c.Ans = "resolve", 410, Answer{}
		return at, suits
	}),
}
