package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// A hall is a partition of seats that hold their price class, with one of orders and an account.
const hallPrefix, freeSeat = "p-hall-", "free/10"

// In key order. are not adjacent, nor are B-02 and B-04, and B-06 is dearer. The last is no seat.
var hallSeats = strings.Fields(`A-10 A-11 A-12 A-7 A-8 A-9 B-01 B-02 B-04 B-05 B-06 B-07 B-08 B-09 B-10 B-11
	C-01 C-02 C-03 C-04 C-05 C-06 C-07 C-08 C-09 C-10 C-11 C-12 D-13 D-14 stage`)

type ListIn struct {
	Op    int    `json:"op"`
	Field string `json:"field"`
}

func (op Op) isClaim() bool { return op.Op == "kv.claim" }

func claimOf(hall string, count int, order string) Op {
	return Op{Op: "kv.claim", Store: "seats", Partition: hall, Count: count, From: freeSeat, Value: order}
}

func stock(hall string) (ops []Op) {
	for _, seat := range hallSeats {
		ops = append(ops, put(hall, seat, map[bool]string{false: freeSeat, true: "free/45"}[seat == "B-06"], absent))
	}
	return append(ops, open(hall, false))
}

func hallName(n int64) string { return fmt.Sprint(hallPrefix, n) }

// cartHall is sold only with timers. Its name keeps it out of a restore's audit, in which those have fired.
func cartHall(n int64) string { return fmt.Sprint(cartPrefix, "hall-", n) }

func (w *Workload) nextHall() {
	if n := w.hall.Load() + 1; w.insist("setup", "", slices.Concat(stock(hallName(n)), stock(cartHall(n)))...) {
		w.hall.Add(1)
	}
}

// purchase claims seats, lists them in an order and pays. The pauper's claims are mostly undone by the ledger.
func (w *Workload) purchase(hall, payer string) Request {
	order, party := w.unique(), 1+rand.N(4)
	seats := claimOf(hall, party, order)
	seats.ListIn = &ListIn{1, "seats"}
	return Request{ID: newID(), Ops: []Op{seats, doc("put", hall, order, on, absent), pay(payer, hall, party*price)}}
}

func (w *Workload) giveBack(sale Request, seats []string) *Call {
	hall, order := sale.Ops[0].Partition, sale.Ops[0].Value
	ops := []Op{doc("delete", hall, order, nil, present), pay(hall, sale.Ops[2].From, len(seats)*price)}
	for _, seat := range seats {
		ops = append(ops, put(hall, seat, freeSeat, when("equals", order)))
	}
	return w.commit("claim-refund", hall, Request{Ops: ops})
}

// claimer races for the hall on sale, in any way and sometimes through two coordinators at once.
func (w *Workload) claimer() {
	if !w.claiming.Load() {
		return
	}
	hall, payer := hallName(w.hall.Load()), buyer(rand.Int())
	if rand.N(10) == 0 {
		payer = "p-pauper"
	}
	item := Item{tag: "claim", ref: hall, req: w.purchase(hall, payer)}
	item.req.TimeoutMs = sometimesHasty()
	if rand.N(5) == 0 {
		w.running.Go(func() { w.send(pick(ways), w.cluster.anyCoordinator(), item) })
	}
	call := w.send(pick(ways), w.cluster.anyCoordinator(), item)
	w.pursue(item, call)
	if call.committed() && rand.N(4) == 0 {
		w.giveBack(item.req, call.Ans.Claimed)
	}
}

// soloist has a hall to itself, so it must get the best seats, even those that it has just given back.
// It stops after a passing abort or a doubt, since a claim may miss the seats of an abort that the shard has yet to hear of.
func (w *Workload) soloist() {
	hall := hallPrefix + w.unique()
	if !w.claiming.Load() || !w.commit("setup", "", Request{Ops: stock(hall)}).committed() {
		return
	}
	for i := 0; i < 16 && !w.stopped.Load(); i++ {
		req := w.purchase(hall, buyer(rand.Int()))
		call := w.call("commit", "lone-claim", hall, w.cluster.goodCoordinator(), req)
		if !call.committed() && call.Ans.Reason != "none_left" {
			w.settle(call)
			return
		}
		if call.committed() && rand.N(3) == 0 && !w.giveBack(req, call.Ans.Claimed).committed() {
			return
		}
	}
}

func (w *Workload) viewHall() {
	hall := hallName(w.hall.Load())
	w.read("hall", hall, "", scan("seats", hall), scan("orders", hall), balance(hall))
}

// bind gives the operations that docs/api.md says a claim becomes.
func bind(sent []Op, seats []string) (bound []Op) {
	claim, ops := sent[0], slices.Clone(sent)
	var releases []Op
	for _, seat := range seats {
		bound = append(bound, put(claim.Partition, seat, claim.Value, when("equals", claim.From)))
		releases = append(releases, put(claim.Partition, seat, claim.From, when("equals", claim.Value)))
	}
	if list := claim.ListIn; list != nil {
		ops[list.Op].Body = maps.Clone(ops[list.Op].Body)
		ops[list.Op].Body[list.Field] = seats
	}
	if at := claim.ReleaseIn; at != 0 {
		ops[at].Ops = slices.Concat(ops[at].Ops, releases)
	}
	return append(bound, ops[1:]...)
}

// bindClaims has every other check judge a committed claim as the puts of the seats that its buyer was told.
func (j *Judge) bindClaims() {
	for _, t := range j.txns {
		if len(t.req.Ops) > 0 && t.req.Ops[0].isClaim() {
			if t.claim = &t.req.Ops[0]; t.committed() {
				t.req.Ops = bind(t.req.Ops, t.outcome.Ans.Claimed)
			}
		}
	}
}

// runFrom gives so many adjacent seats, or nil if the key is no seat or the numbers run out of digits.
func runFrom(first string, count int) (run []string) {
	stem := strings.TrimRight(first, "0123456789")
	number, err := strconv.Atoi(first[len(stem):])
	for i := range count {
		seat := fmt.Sprintf("%s%0*d", stem, len(first)-len(stem), number+i)
		if err != nil || len(seat) != len(first) {
			return nil
		}
		run = append(run, seat)
	}
	return run
}

func (r *Replay) bestRun(claim *Op, at uint64) []string {
	place := Place{claim.Store, claim.Partition}
	taken := func(seat string) bool { return r.at(Key{place, seat}, at).JSON != text(claim.From) }
	for _, first := range r.names[place] {
		if run := runFrom(first, claim.Count); run != nil && !slices.ContainsFunc(run, taken) {
			return run
		}
	}
	return nil
}

// claims judges what the replay of the puts cannot: which seats were chosen, who was told of them, and "none left".
func (j *Judge) claims() {
	for _, c := range j.calls {
		if t := j.txns[c.Req.ID]; t != nil && c.final() && c.Tag != "reuse" && (t.claim != nil || c.Ans.Claimed != nil) {
			j.expect("claims", t.claim != nil && slices.Equal(c.Ans.Claimed, t.outcome.Ans.Claimed), "other seats than at first", t.outcome, c)
		}
	}
	for _, t := range j.txns {
		if t.claim == nil || t.outcome == nil {
			continue
		}
		answer := t.outcome.Ans
		blamed := answer.Op != nil && *answer.Op == 0
		switch {
		case t.committed():
			j.expect("claims", len(answer.Claimed) > 0 && slices.Equal(answer.Claimed, runFrom(answer.Claimed[0], t.claim.Count)), "no run of that length", t.claim, answer)
			if best := j.replay.bestRun(t.claim, t.at-1); t.first.Tag == "lone-claim" {
				j.expect("best-seats", slices.Equal(answer.Claimed, best), j.episodeAt(t.first.Start), best, t.first, answer)
			}
		case answer.Reason == "none_left":
			from, to := j.shownBy(t.first.Start), j.sentBy(t.outcome.End)
			instants := append(j.replay.changes(scan(t.claim.Store, t.claim.Partition), from, to), from)
			j.expect("none-left", blamed && slices.ContainsFunc(instants, func(at uint64) bool { return j.replay.bestRun(t.claim, at) == nil }),
				j.replay.bestRun(t.claim, from), t.first, t.outcome)
		default:
			j.expect("claims", answer.Claimed == nil && !(blamed && answer.Reason == "condition_failed"), t.claim, answer)
		}
	}
	for _, c := range j.reads {
		if c.Tag == "hall" {
			j.expect("partial-read", hallAgrees(c.Ans.Results), c)
		}
	}
}

// hallAgrees tells whether the orders list exactly the seats that bear their names, and those have been paid for.
func hallAgrees(results []Result) bool {
	seated, listed, sold := map[string][]string{}, map[string][]string{}, int64(0)
	for _, seat := range results[0].Items {
		if owner := strings.Trim(string(seat.Value), `"`); !strings.HasPrefix(owner, "free/") {
			seated[owner], sold = append(seated[owner], seat.Key), sold+1
		}
	}
	for _, order := range results[1].Items {
		var body struct{ Seats []string }
		check(json.Unmarshal(order.Body, &body))
		listed[order.Key] = body.Seats
	}
	return text(seated) == text(listed) && results[2].Balance != nil && *results[2].Balance == sold*price
}
