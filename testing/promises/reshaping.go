package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"
)

// These change the layout, and need -change. In CHANGE&FAULT, the fault strikes at some stage of the change.
// "reshape" splits, or merges if the store has three shards, and so never runs out of spares.
var changeFaults = strings.Fields(`
	destroy-twice:seats+decision refound:seats refound-emptied:payments closed:seats remove:shard&flicker:catalog
	split:seats&kill:every-leader split:payments&power:everything split:orders&churn:orders+catalog
	merge:orders&storm:everything merge:seats&flap:seats+decision
	reshape:seats&empty:seats+decision reshape:payments&damaged:payments+catalog reshape:orders&old-rebooted:orders+decision
	reshape:seats&closed:seats reshape:seats&refound:seats reshape:payments&trap-empty:decision reshape:orders&trap-old:catalog
	reshape:seats&kill:coordinators reshape:payments&kill:stores reshape:orders&pause:every-leader reshape:seats&power:everything
	reshape:payments&isolate:every-leader reshape:seats&limbo:seats+decision reshape:orders&freeze:everything reshape:payments&lossy:everything
	replace-all:decision-0`)

const sparesForChanges = 24

// A younger group sends a new member its whole log, and so its whole feed.
const logAgeMs = 40_000

// The longest that each kind of awaited thing may take, by the name of its check.
var patienceFor = map[string]time.Duration{"heals": 2 * time.Minute, "refounds-5s": bound, "takeover-5s": bound,
	"reshapes": 3 * time.Minute, "backs-up": 3 * time.Minute, "feed-kept": time.Minute, "homes": time.Minute, "upgrades": time.Minute}

type Layout struct {
	Groups      []Placed
	Successions []struct{ Stage json.RawMessage }
}

type Placed struct {
	Name  string
	Slots struct{ Start int }
}

func (c *Cluster) layout() (l Layout) {
	for since := now(); fetch("GET", c.goodCoordinator().HTTP+"/v1/layout", nil, time.Second, &l) != 200 && hopeful(since); {
		time.Sleep(millis(50))
	}
	return l
}

// await tries something until it works, and records how long that took. It gives up well after the check's limit.
func (c *Cluster) await(name, what string, since time.Duration, try func() bool) bool {
	call := &Call{Kind: "awaited", Tag: name, Start: since, Status: 200, Ans: Answer{Detail: what}}
	for ; !try(); time.Sleep(millis(100)) {
		if call.Count++; now() > since+patienceFor[name]+bound {
			call.Status = 500
			break
		}
	}
	call.End = now()
	log.Printf("        %s: %s: %v after %.1f s and %d tries", name, what, call.Status == 200, (call.End - since).Seconds(), call.Count+1)
	c.rec.add(call)
	return call.Status == 200
}

func (j *Judge) awaited() {
	for _, c := range j.calls {
		if took := c.End - c.Start; c.Kind == "awaited" {
			j.expect(c.Tag, c.Status == 200 && took <= patienceFor[c.Tag], j.episodeAt(c.Start), c.Ans.Detail, "from", c.Start.String(), "took", took.String())
			j.tallies[c.Tag].slowest = max(j.tallies[c.Tag].slowest, took)
		}
	}
}

// insistOn runs an operator's command in the background until it succeeds. The channel gives what it then printed.
func (c *Cluster) insistOn(name string, argv ...string) <-chan string {
	done := make(chan string, 1)
	go func() {
		defer close(done)
		var out string
		var err error
		if c.await(name, strings.Join(argv, " "), now(), func() bool { out, err = c.commandWith(c.work, argv...); return err == nil }) {
			done <- out
		}
	}()
	return done
}

// reshape begins to split or merge shards of a store, and returns as the layout shows the nth stage of that.
func (x *Nemesis) reshape(verb, store string, nth int) <-chan string {
	before := x.layout()
	shards := filter(before.Groups, func(g Placed) bool { return strings.HasPrefix(g.Name, store) })
	slices.SortFunc(shards, func(a, b Placed) int { return a.Slots.Start - b.Slots.Start })
	argv := []string{"shard", "split", pickWith(x.rng, shards...).Name}
	if verb == "merge" && len(shards) > 1 || verb == "reshape" && len(shards) > 2 {
		first := x.rng.IntN(len(shards) - 1)
		argv = []string{"shard", "merge", shards[first].Name, shards[first+1].Name}
	}
	done := x.insistOn("reshapes", argv...)
	var stages []string
	for since := now(); len(stages) < nth && len(done) == 0 && hopeful(since); time.Sleep(millis(5)) {
		if all := x.layout().Successions; len(all) > len(before.Successions) && !slices.Contains(stages, string(all[len(all)-1].Stage)) {
			stages = append(stages, string(all[len(all)-1].Stage))
		}
	}
	log.Print("        ", argv, " has been through ", stages)
	return done
}

// inflictChange says whether it knew the fault.
func (x *Nemesis) inflictChange(fault string) bool {
	change, meanwhile, _ := strings.Cut(fault, "&")
	switch verb, name, _ := strings.Cut(change, ":"); verb {
	case "split", "merge", "reshape":
		done := x.reshape(verb, name, 2+x.rng.IntN(3))
		x.sleep(0, 60)
		x.inflict(meanwhile)
		<-done
	case "remove":
		_, nodes := x.target(name)
		nodes[0].ending.Store(true)
		done := x.insistOn("reshapes", "host", "remove", nodes[0].Name)
		x.sleep(0, 600)
		x.inflict(meanwhile)
		<-done
		x.destroy(nodes)
	case "refound": // The leader dies, and a follower reboots.
		groups, nodes := x.target(name)
		x.kill(nodes...)
		x.rebootBesideTheDead(x.followers(groups[0])[0])
		x.restart(nodes...)
	case "refound-emptied": // Both followers lose their disks, and the leader restarts.
		groups, nodes := x.target(name)
		members := x.members(groups[0])
		x.kill(members...)
		for _, n := range without(members, nodes) {
			x.spoil(n, "empty")
		}
		x.restart(members...)
	case "closed": // A shard loses its leader, three seconds after a decision group has lost its majority.
		g := x.group("decision", true)
		down := x.members(g)[:g.majority()]
		x.kill(down...)
		since := now()
		x.sleep(2000, 2000)
		x.status() // The shards may have changed.
		time.Sleep(since + 3*time.Second - now())
		_, leader := x.target(name)
		x.kill(leader...)
		x.await("takeover-5s", "a commit without "+g.Name+" and "+leader[0].Name, now(), x.everySeatShardCommits)
		x.window(fault, 2000)
		x.restart(slices.Concat(down, leader)...)
	case "destroy-twice":
		groups, _ := x.target(name)
		x.destroyTwice(groups)
	case "replace-all":
		x.replaceAll(x.group(name, false))
	default:
		return false
	}
	return true
}

// replaceAll removes each of a group's nodes as soon as the last has gone, and kills each successor once.
func (x *Nemesis) replaceAll(g Group) {
	x.sleep(logAgeMs, logAgeMs)
	for _, n := range x.members(g) {
		before := x.members(x.group(g.Name, false))
		n.ending.Store(true)
		if _, removed := <-x.insistOn("reshapes", "host", "remove", n.Name); !removed {
			return
		}
		x.status()
		x.destroy([]*Node{n})
		successors := without(x.members(x.group(g.Name, false)), before)
		x.kill(successors...)
		x.restart(successors...)
	}
	x.load.revisitFeed()
}

func (x *Nemesis) destroy(nodes []*Node) {
	x.kill(nodes...)
	for _, n := range nodes {
		n.gone.Store(true)
		check(os.RemoveAll(n.DataDir))
	}
	x.nodes = without(x.nodes, nodes)
}

// everySeatShardCommits tries new keys in so many partitions that each shard has some, under an id whose group has a majority.
func (x *Nemesis) everySeatShardCommits() bool {
	req, key := Request{ID: newID(), TimeoutMs: 500}, x.load.unique()
	for slices.ContainsFunc(x.groups, func(g Group) bool {
		return g.Name == decidedBy(req.ID, x.deciders()) && len(filter(x.members(g), func(n *Node) bool { return !n.down })) < g.majority()
	}) {
		req.ID = newID()
	}
	for n := range 64 {
		req.Ops = append(req.Ops, put(fmt.Sprint("p-probe-", n), key, key, nil))
	}
	call := x.load.call("commit", "probe", "", x.goodCoordinator(), req)
	x.load.running.Go(func() { x.load.settle(call) })
	return call.committed()
}

// rebootBesideTheDead reboots a replica of a shard of seats that has lost another. That excuses no wait.
func (x *Nemesis) rebootBesideTheDead(n *Node) {
	x.kill(n)
	x.reboot(n)
	n.booted = false
	x.restart(n)
	since := now() // A leader commits for a moment without its followers, so the first commits prove nothing.
	x.await("refounds-5s", "a commit after the reboot of "+n.Name, since, func() bool { return x.everySeatShardCommits() && now() > since+3*time.Second })
	x.sleep(1000, 1000)
}

// destroyTwice takes a machine from each of some groups for good, and another of their first members once they have healed.
// Other faults fill the waits. The second loss comes during a split, of which a backup is being taken.
func (x *Nemesis) destroyTwice(groups []Group) {
	survivors := func(g Group) []*Node { return filter(x.members(g), func(n *Node) bool { return !n.gone.Load() }) }
	meanwhile := func(faults ...string) {
		for _, fault := range faults {
			x.sleep(1000, 1000)
			x.status()
			log.Printf("%4.0f s      meanwhile %s", now().Seconds(), fault)
			x.inflict(fault)
		}
	}
	x.destroy(x.leaders(groups))
	since := now()
	x.sleep(1500, 1500)
	for _, n := range survivors(groups[0]) {
		x.rebootBesideTheDead(n)
	}
	meanwhile("isolate:catalog", "pause:every-leader", "kill:stores")
	x.awaitHealing(since)
	if !x.awaitSound() {
		return
	}

	split := x.reshape("split", "payments", 2)
	backedUp := x.load.backUp()
	x.sleep(0, 300)
	var second []*Node
	for _, g := range groups {
		second = append(second, survivors(g)[0])
	}
	x.destroy(second)
	since = now()
	meanwhile("kill:payments+catalog", "clock-far:"+pickWith(x.rng, "seats", "decision", "catalog"))
	x.awaitHealing(since)
	<-split
	backedUp()
}

// awaitHealing waits until no group counts on a destroyed node, and all are sound. It kills each new replica once.
func (x *Nemesis) awaitHealing(since time.Duration) {
	harmed := func(g Group) bool {
		return slices.ContainsFunc(x.members(g), func(n *Node) bool { return n.gone.Load() })
	}
	x.await("heals", "every group whole again", since, func() bool {
		before := filter(x.groups, harmed)
		sound, _ := x.status()
		for _, old := range before {
			for _, g := range filter(x.groups, func(g Group) bool { return g.Name == old.Name }) {
				for _, n := range without(x.members(g), x.members(old)) {
					x.kill(n)
					x.restart(n)
					sound = false
				}
			}
		}
		return sound && !slices.ContainsFunc(x.groups, harmed)
	})
}
