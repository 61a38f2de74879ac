package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

const cartPrefix = "p-cart-"

// In the model, timers are the keys of a store of their own.
const timerStore = "timers"

func (op Op) isAboutTimer() bool { return strings.HasPrefix(op.Op, "timer.") }

func timer(verb, cart string) Op {
	return Op{Op: "timer." + verb, Store: "seats", Partition: cart, Key: "lapse"}
}

func viewCart(cart string) []Op {
	return []Op{timer("get", cart), get("seats", cart, "seat"), get("orders", cart, "order"), balance(cart + "-till")}
}

// cart takes a seat, money and an order, and sets a timer to undo that. Half are paid for, many of those just as they lapse.
func (w *Workload) cart() {
	name, held, life := cartPrefix+w.unique(), fmt.Sprint(cartPrefix, "count-", rand.N(16)), pick([]int{50, 400, 1500, 3000})
	lapse := timer("set", name)
	lapse.AfterMs, lapse.Ops = life, []Op{{Op: "kv.delete", Store: "seats", Partition: name, Key: "seat"},
		pay(name+"-till", name, price), doc("delete", name, "order", nil, nil), add(held, "n", -1)}
	due := now() + millis(life-1) // The date in an id is rounded down to a millisecond.
	// The till may overdraw, so that nothing but the timer's own rules would stop a second firing.
	ops := []Op{open(name, true), open(name+"-till", true), pay(name, name+"-till", price),
		put(name, "seat", name, absent), doc("put", name, "order", off, absent), add(held, "n", 1), lapse}
	if w.claiming.Load() && rand.N(2) == 0 {
		seats := claimOf(cartHall(w.hall.Load()), 1+rand.N(4), name)
		seats.ReleaseIn = len(ops)
		ops = append([]Op{seats}, ops...)
	}
	if !w.commit("cart", name, Request{Ops: ops}).committed() {
		return
	}
	w.carts.Store(name, true)
	if rand.N(2) == 0 {
		time.Sleep(due - now() + millis(rand.N(700)-200))
		w.commit("cart-paid", name, Request{Ops: []Op{timer("cancel", name), doc("patch", name, "order", on, nil)}})
	}
	for time.Sleep(due - now()); hopeful(due); time.Sleep(millis(200)) {
		if seen := w.call("read", "cart", name, w.cluster.goodCoordinator(), Request{Reads: viewCart(name)}); seen.Status == 200 && seen.Ans.Results[0].State == "" {
			break
		}
	}
	w.rec.add(&Call{Kind: "cart", Ref: name, Start: due, End: now()})
}

// firings adds the timers that the feed shows to have fired to the transactions, as if each had been sent when it was due.
// Every other check then judges them too, so the reads expose a firing that the feed invents or leaves out.
func (j *Judge) firings() {
	due := map[string]time.Duration{}
	for _, c := range j.calls {
		if c.Kind == "cart" {
			due[c.Ref] = c.Start
		}
	}
	for _, c := range filter(j.calls, func(c *Call) bool { return c.Kind == "changes" && c.Status == 200 }) {
		for _, change := range c.Page.Transactions {
			if cart := change.Ops[0].Partition; j.txns[change.ID] == nil && change.Ops[0].Op == "timer.cancel" {
				fired := &Call{Kind: "fired", Tag: "fired", Ref: cart, Start: due[cart], End: c.End, Req: Request{ID: change.ID, Ops: change.Ops},
					Ans: Answer{Outcome: "committed", Timestamp: change.Timestamp}}
				j.txns[change.ID] = &Txn{req: fired.Req, first: fired, outcome: fired, at: stamp(change.Timestamp)}
			}
		}
	}
}

// timers wants each cart to be paid for or to lapse, exactly once, with the operations that were set, and never early.
func (j *Judge) timers() {
	set, endings := map[string][]Op{}, map[string]int{}
	for _, t := range j.commits {
		switch cart := t.first.Ref; t.first.Tag {
		case "cart":
			set[cart] = append([]Op{timer("cancel", cart)}, t.req.Ops[len(t.req.Ops)-1].Ops...)
		case "cart-paid":
			endings[cart]++
		case "fired":
			endings[cart]++
			j.expect("timers", text(t.req.Ops) == text(set[cart]), "other operations than were set", t.req, set[cart])
			j.expect("timers", t.at > j.shownBy(t.first.Start), "it precedes a commit that was shown before it was due", t.first)
		}
	}
	for _, c := range j.calls {
		if c.Kind == "cart" {
			j.expect("timers", endings[c.Ref] == 1, c.Ref, "due at", c.Start.String(), "payments and firings:", endings[c.Ref])
			j.within("timers-5s", c.Start, c.End, withRoom(everyGroup), c.Ref)
		}
	}
}
