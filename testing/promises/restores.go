package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A Copy is a backup or an archive, and the instant that its restore must equal.
type Copy struct {
	name, at string
	flags    []string
}

func (c *Cluster) logFile(name string) *os.File {
	return must(os.OpenFile(c.work+"/logs/"+name, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
}

// archive keeps an archiver running, and kills it every so often. Stopping it chooses a late instant to restore.
// The clients have ended by then, and the archive must come to have all their commits.
func (w *Workload) archive() (stop func()) {
	c, ended := w.cluster, make(chan bool)
	all, cancel := context.WithCancel(context.Background())
	go func() {
		defer close(ended)
		for out := c.logFile("archiver.txt"); all.Err() == nil; time.Sleep(millis(300)) {
			life, cancel := context.WithTimeout(all, millis(10000+rand.N(20000)))
			archiver := exec.CommandContext(life, c.binary, "archive", "--to", c.work+"/archive", "--cluster", c.work+"/cluster.toml")
			archiver.Stdout, archiver.Stderr = out, out
			err := archiver.Run()
			fmt.Fprintf(out, "%.1f s  (%v)\n", now().Seconds(), err)
			cancel()
		}
	}()
	return func() {
		at := w.feed.mark(10)
		w.copies = append(w.copies, Copy{"archive", at, []string{"--at", at}})
		c.await("backs-up", "the archive's reaching the feed's end", now(), func() bool { return c.archiveReaches(w.feed.newest.Load()) })
		cancel()
		<-ended
	}
}

// archiveReaches only says when to stop the archiver. The judge takes no word of the archive's for what it must have.
func (c *Cluster) archiveReaches(at uint64) bool {
	out, _ := exec.Command(c.binary, "archive", "verify", c.work+"/archive").Output()
	reaches := regexp.MustCompile(`from \w+ to (\w+)`).FindAllStringSubmatch(string(out), -1)
	return len(reaches) > 0 && stamp(reaches[len(reaches)-1][1]) >= at
}

// backUp begins a backup, and gives a function that waits for it.
func (w *Workload) backUp() (wait func()) {
	since, done := now(), w.cluster.insistOn("backs-up", "backup", "--to", w.cluster.work+"/backup")
	return func() {
		if out, worked := <-done; worked {
			at := regexp.MustCompile(`every commit up to (\w+)`).FindStringSubmatch(out)[1]
			w.rec.add(&Call{Kind: "backup", Ref: at, Start: since, End: now()})
			w.copies = append(w.copies, Copy{name: "backup", at: at})
		}
	}
}

// restore starts a cluster from a copy, and records what it holds.
func (w *Workload) restore(from Copy) {
	c := w.cluster
	place, dir := c.work+"/"+from.name, c.work+"/restored-"+from.name
	dev := exec.Command(c.binary, append([]string{"dev", "--dir", dir, "--restore-from", place}, from.flags...)...)
	if *secure {
		dev.Args = append(dev.Args, "--secure")
	}
	dev.Env, dev.Stderr = append(os.Environ(), "LEDGERLINE_RUNTIME_DIR="+c.runtime+"/"+from.name), c.logFile("restored-"+from.name+".txt")
	lines := bufio.NewScanner(must(dev.StdoutPipe()))
	check(dev.Start())
	call := &Call{Kind: "awaited", Tag: "backs-up", Start: now(), Status: 500, Ans: Answer{Detail: "the restore of the " + from.name}}
	for call.Status != 200 && lines.Scan() {
		if strings.HasPrefix(lines.Text(), "ready") {
			call.Status = 200
		}
	}
	call.End = now()
	if w.rec.add(call); call.Status == 200 {
		var nodes []*Node
		check(json.Unmarshal(must(os.ReadFile(dir+"/nodes.json")), &nodes))
		passes.learn(dir, nodes)
		w.noteUndone(from, dir)
		w.auditRestored(from, filter(nodes, func(n *Node) bool { return n.Role == "coordinator" }))
	}
	_ = dev.Process.Signal(syscall.SIGTERM)
	_ = dev.Wait()
	check(os.RemoveAll(dir))
}

// noteUndone records the carts whose endings the archive has, after the instant.
func (w *Workload) noteUndone(from Copy, dir string) {
	file, err := os.Open(dir + "/undone.jsonl")
	if os.IsNotExist(err) {
		return
	}
	defer must(file, err).Close()
	for lines := json.NewDecoder(file); lines.More(); {
		var line struct {
			Ops []struct{ Op, Partition string }
		}
		if check(lines.Decode(&line)); len(line.Ops) > 0 && line.Ops[0].Op == "timer.cancel" {
			w.rec.add(&Call{Kind: "undone", Tag: line.Ops[0].Partition, Ref: from.at, Start: now(), End: now()})
		}
	}
}

// auditRestored reads every place, and every cart once its timer is gone, and resolves a tenth of the ids.
func (w *Workload) auditRestored(from Copy, coordinators []*Node) {
	deadline := now() + time.Minute
	ask := func(kind, path string, req Request, body []byte) *Call {
		for ; ; time.Sleep(millis(100)) {
			call := &Call{Kind: kind, Req: req}
			call.Status = fetch("POST", pick(coordinators).HTTP+path, body, 6*time.Second, &call.Ans)
			pending := slices.ContainsFunc(call.Ans.Results, func(r Result) bool { return r.State == "pending" })
			if call.Status != 0 && call.Status < 500 && !pending || now() > deadline {
				w.rec.add(&Call{Kind: "restored", Tag: from.name, Ref: from.at, Start: now(), End: now(), Inner: call})
				return call
			}
		}
	}
	read := func(reads ...Op) *Call {
		req := Request{Reads: reads}
		return ask("read", "/v1/reads", req, []byte(text(req)))
	}
	var work []func()
	for key := range w.places.Range {
		if place := key.(Place); strings.HasPrefix(place.Partition, cartPrefix) {
			continue
		} else if place.Store == "payments" {
			work = append(work, func() { read(balance(place.Partition), entries(place.Partition)) })
		} else {
			work = append(work, func() {
				all := scan(place.Store, place.Partition)
				for page := read(all); page.Status == 200 && page.Ans.Results[0].Next != ""; page = read(all) {
					all.After = page.Ans.Results[0].Next
				}
			})
		}
	}
	for cart := range w.carts.Range {
		work = append(work, func() { read(viewCart(cart.(string))...) })
	}
	for id := range w.ids.Range {
		if rand.N(10) == 0 {
			work = append(work, func() { ask("resolve", fmt.Sprint("/v1/transactions/", id, "/resolve"), Request{ID: id.(string)}, nil) })
		}
	}
	parallel(len(work), 48, func(i int) { work[i]() })
}

// restores wants a restored cluster to be the replay at its instant, with every open cart lapsed, and to be truthful about ids.
// But an open cart whose later payment is in the archive must keep all that it holds, and its timer must have failed.
// The archiver outlasts every payment. A backup promises nothing after its instant, so only there does `undone.jsonl` decide.
func (j *Judge) restores() {
	filled, paid, undone := map[string]uint64{}, map[string]uint64{}, map[[2]string]bool{}
	begun := map[string]time.Duration{} // for an instant, a moment before which every outcome must have been kept
	for _, t := range j.commits {
		if begun[t.outcome.Ans.Timestamp] = t.first.Start; t.first.Tag == "cart-paid" {
			paid[t.first.Ref] = t.at
		} else if t.first.Tag == "cart" {
			filled[t.first.Ref] = t.at
		}
	}
	for _, c := range filter(j.calls, func(c *Call) bool { return c.Kind == "undone" }) {
		undone[[2]string{c.Ref, c.Tag}] = true
	}
	for _, c := range j.calls {
		if c.Kind == "backup" {
			begun[c.Ref] = c.Start
			j.expect("restored", stamp(c.Ref) >= j.shownBy(c.Start), "it ends before a commit that was acknowledged before it began", c)
		}
		if c.Kind != "restored" {
			continue
		}
		at, call := stamp(c.Ref), c.Inner
		switch results := call.Ans.Results; {
		case call.Kind == "resolve":
			t := j.txns[call.Req.ID]
			if t == nil || t.outcome == nil {
				continue
			}
			was, expired := t.outcome.Ans, call.Status == 410
			held := call.Ans.Outcome == was.Outcome && call.Ans.Timestamp == was.Timestamp && call.Ans.Reason == was.Reason &&
				slices.Equal(call.Ans.Claimed, was.Claimed)
			if t.at > at {
				held = expired
			} else if !t.committed() && t.outcome.End >= begun[c.Ref] {
				held = held || expired
			}
			j.expect("restored-ids", held, c.Tag, c.Ref, "was", was, "at", t.outcome.End.String(), "is", call)
		case call.Status != 200:
			j.expect("restored", false, c)
		case call.Req.Reads[0].isAboutTimer():
			cart := call.Req.Reads[0].Partition
			when, till := paid[cart], int64(0)
			if results[3].Balance != nil {
				till = *results[3].Balance
			}
			kept, state := when != 0 && when <= at, ""
			if filled[cart] <= at && at < when && (c.Tag == "archive" || undone[[2]string{c.Ref, cart}]) {
				kept, state = true, "failed"
			}
			if c.Tag == "archive" && at < when {
				j.expect("restored", undone[[2]string{c.Ref, cart}], "its later payment is not in undone.jsonl", c)
			}
			j.expect("restored", results[0].State == state && (results[1].Version != "") == kept && (results[2].Version != "") == kept &&
				till == map[bool]int64{true: price}[kept], "paid for:", kept, c)
		default:
			for i, read := range call.Req.Reads {
				if want, got := j.replay.expected(read, at, true), observed(read, results[i], true); slices.Equal(want, got) {
					j.expect("restored", true)
				} else {
					j.expect("restored", false, c.Tag, c.Ref, read, "missing", without(want, got), "extra", without(got, want))
				}
			}
		}
	}
}
