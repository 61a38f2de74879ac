package main

import (
	"fmt"
	"log"
	"regexp"
	"slices"
	"strings"
)

// These need groups of all twelve coordinators, of which any five may fail.
var faultsOfTwelve = strings.Fields(`five-killed:leaders five-paused:leaders five-isolated:leaders five-emptied:leaders five-old:leaders
	power-but-one:everything blackout-but-one:everything trap-five-old:decision trap-five-mixed:decision`)

// These need LAYOUT=zones. In home:FAULT, the fault strikes once all leaders have been sent to one zone.
var faultsOfZones = strings.Fields(`zone-killed:any zone-isolated:any zone-emptied:any home:zone-killed home:zone-isolated`)

const zones = 3

func zoneName(n int) string { return fmt.Sprint("zone", n%zones) }

// inflictWide says whether it knew the fault.
func (x *Nemesis) inflictWide(fault string) bool {
	verb, name, _ := strings.Cut(fault, ":")
	switch scope, how, _ := strings.Cut(verb, "-"); scope {
	case "five": // The catalog's leader, and as many decision leaders as may go with it.
		five := x.leaders(filter(x.groups, func(g Group) bool { return g.Kind != "shard" }))
		for len(five) < 5 {
			five = append(five, pickWith(x.rng, without(x.coordinators, five)...))
		}
		x.lose(fault, how, five)
	case "zone":
		x.lose(fault, how, x.zone(x.rng.IntN(zones)))
	case "home":
		first := x.rng.IntN(zones)
		<-x.insistOn("homes", "home", zoneName(first)+","+zoneName(first+1))
		x.status()
		x.expectLeadersIn(zoneName(first))
		x.lose(fault, strings.TrimPrefix(name, "zone-"), x.zone(first))
		<-x.insistOn("homes", "home", "--none")
	case "upgrade":
		x.upgrade()
	case "regroup": // More decision groups are added as the leaders die.
		done := x.insistOn("reshapes", "groups", "grow", "11", "--overcommit") // They share one machine's memory.
		x.sleep(0, 2000)
		x.inflict("kill:" + name)
		<-done
	default:
		return false
	}
	return true
}

func (c *Cluster) zone(n int) []*Node {
	return filter(c.nodes, func(m *Node) bool { return m.zone == zoneName(n) })
}

func (c *Cluster) expectLeadersIn(zone string) {
	away := filter(c.groups, func(g Group) bool { return g.Leader != "" && c.named[g.Leader].zone != zone })
	if len(away) > len(c.groups)/2 {
		c.untested("home", fmt.Sprint(len(away), " groups are not led in ", zone))
	}
}

// lose takes a minority of each group away for longer than the five seconds. Emptied and old machines come back rebooted.
func (x *Nemesis) lose(fault, how string, nodes []*Node) {
	if how == "old" && !x.backups(nodes) {
		return
	}
	undo := func() { x.restart(nodes...) }
	switch how {
	case "paused":
		x.pause(nodes...)
		undo = func() { x.resume(nodes...) }
	case "isolated":
		x.cut(nodes, x.nodes, true, true)
		undo = x.heal
	case "killed":
		x.kill(nodes...)
	default:
		x.kill(nodes...)
		for _, n := range nodes {
			x.spoil(n, map[string]string{"emptied": "empty", "old": "old"}[how])
		}
		x.reboot(nodes...)
	}
	x.window(fault, 6500)
	undo()
}

// upgrade restarts each host on the new program as docs/operations.md says, with a fault when half have been, and finishes.
func (x *Nemesis) upgrade() {
	var hosts []string
	for _, n := range x.nodes {
		if !slices.Contains(hosts, n.host) {
			hosts = append(hosts, n.host)
		}
	}
	x.rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	for i, host := range hosts {
		if i == len(hosts)/2 && x.awaitSound() {
			x.inflict("kill:every-leader")
			x.awaitSound()
		}
		nodes := x.machineOf(&Node{host: host})
		var names []string
		for _, n := range nodes {
			names, n.Command[0] = append(names, n.Name), x.binary
		}
		<-x.insistOn("upgrades", "status", "--before-restart", strings.Join(names, ","))
		x.terminate(nodes...)
		x.restart(nodes...)
		answering(nodes, bound)
	}
	log.Print("        ", regexp.MustCompile(`.*version.*`).FindString(<-x.insistOn("upgrades", "upgrade", "finish")))
	x.load.claiming.Store(true)
}
