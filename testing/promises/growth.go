package main

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"sync"
	"time"
)

// Growth is the stores that are added while the faults go on.
type Growth struct {
	begun  int
	mu     sync.Mutex
	stores []string // those for which `store add` has succeeded
}

func addedStore(n int) string { return fmt.Sprint("gifts", n) }

// grow begins to add a store, if any is left to add, and returns at some moment of that for the next fault to strike.
func (w *Workload) grow() {
	if w.growth.begun == *growth {
		return
	}
	store := addedStore(w.growth.begun)
	w.growth.begun++
	w.running.Go(func() {
		for since := now(); ; time.Sleep(millis(200)) {
			out, err := exec.Command(w.cluster.binary, "store", "add", store+":kv:1", "--cluster", w.cluster.work+"/cluster.toml").CombinedOutput()
			if err != nil && hopeful(since) {
				continue
			}
			if w.cluster.note("grown", err == nil, fmt.Sprint("store add ", store, " after ", now()-since, ": ", string(out))); err == nil {
				w.growth.mu.Lock()
				w.growth.stores = append(w.growth.stores, store)
				w.growth.mu.Unlock()
				w.cluster.note("grown", w.insist("setup", "", Op{Op: "kv.put", Store: store, Partition: "first", Key: "first", Value: "x"}), "a first commit in "+store)
			}
			return
		}
	})
	time.Sleep(rand.N(millis(pick([]int{30, 150, 600}))))
}

// gift adds to a counter of a new store and to one of an old store with each sale, and reads both.
func (w *Workload) gift() {
	w.growth.mu.Lock()
	stores := w.growth.stores
	w.growth.mu.Unlock()
	if len(stores) == 0 {
		return
	}
	store := pick([]string{pick(stores), stores[len(stores)-1]})
	partition := fmt.Sprint("p-", store, "-", rand.N(8))
	there := Op{Op: "kv.add", Store: store, Partition: partition, Key: "n", Delta: 1}
	item := Item{tag: "gift", req: Request{ID: newID(), Ops: append(w.sale(rand.N(1<<20), w.unique()), there, add(partition, "n", 1))}}
	w.pursue(item, w.send(pick(ways), w.cluster.anyCoordinator(), item))
	w.read("gift", "", "", get(store, partition, "n"), get("seats", partition, "n"))
}

// grows wants each store to have been added, and every read to find it level with the old one.
func (j *Judge) grows() {
	for _, c := range j.calls {
		if c.Kind == "grown" {
			j.expect("grows", c.Status == 200, c.Ans.Detail)
		}
	}
	for _, c := range j.reads {
		if c.Tag == "gift" {
			j.expect("grows", canonical(c.Ans.Results[0].Value) == canonical(c.Ans.Results[1].Value), c)
		}
	}
}
