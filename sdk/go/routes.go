package ledgerline

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	pb "ledgerline/ledgerlinepb"
)

// routes says which coordinator a call goes to. It never changes once made. Any coordinator
// forwards, so a wrong choice costs a hop and never an answer.
type routes struct {
	// usable has the healthiest of the links that are up.
	usable []*link
	// informed has those of them that know of a leader and are not cut off, if there are any.
	informed []*link
	// groups is indexed by decision group.
	groups []route
	// best is the nearest that any group's leader is. New ids keep to such groups.
	best nearness
}

// A route has the links that are nearest to a decision group's leader.
type route struct {
	links    []*link
	nearness nearness
	// isSpare says that the groups before this one are all that are open.
	isSpare bool
}

type nearness int

const (
	leaderless nearness = iota
	forwarded
	direct
)

func chooseRoutes(links []*link) *routes {
	links = inService(links)
	r, wanted, count, needed := &routes{}, silent, 0, 0
	for _, l := range links {
		wanted = max(wanted, l.health)
	}
	for _, l := range links {
		if l.health == wanted {
			r.usable, count = append(r.usable, l), max(count, len(l.leaders))
			needed = max(needed, l.openGroups)
		}
	}
	r.informed = slices.DeleteFunc(slices.Clone(r.usable), func(l *link) bool {
		isLed := func(place pb.Leaders_Place) bool { return place != pb.Leaders_PLACE_NOWHERE }
		return l.isCutOff() || !slices.ContainsFunc(l.leaders, isLed)
	})
	if len(r.informed) == 0 {
		r.informed = r.usable
	}
	for group := range count {
		saying := func(place pb.Leaders_Place) []*link {
			return slices.DeleteFunc(slices.Clone(r.usable), func(l *link) bool {
				return group >= len(l.leaders) || l.leaders[group] != place
			})
		}
		chosen := route{links: r.usable, nearness: leaderless}
		here, elsewhere := saying(pb.Leaders_PLACE_HERE), saying(pb.Leaders_PLACE_ELSEWHERE)
		// If two claim to lead, one has been cut off and deposed, and a third knows which.
		if len(here) == 1 || len(here) > 1 && len(elsewhere) == 0 {
			chosen = route{links: here, nearness: direct}
		} else if len(elsewhere) > 0 {
			chosen = route{links: elsewhere, nearness: forwarded}
		}
		// Through one that is cut off, an id may still be resolved, but a new one would not commit.
		if well := slices.DeleteFunc(slices.Clone(chosen.links), (*link).isCutOff); len(well) > 0 {
			chosen.links = well
		} else {
			chosen.nearness = leaderless
		}
		r.groups, r.best = append(r.groups, chosen), max(r.best, chosen.nearness)
	}
	open := 0
	for group := range r.groups {
		r.groups[group].isSpare = needed > 0 && open >= needed
		if r.groups[group].nearness == r.best {
			open++
		}
	}
	return r
}

func (r *routes) of(id []byte) route {
	if id == nil || len(r.groups) == 0 {
		return route{links: r.informed, nearness: r.best}
	}
	return r.groups[xxh3.Hash(id)%uint64(len(r.groups))]
}

// linkFor returns nil if no coordinator can be reached.
func (r *routes) linkFor(c *call) *link {
	links := r.of(c.id).links
	if len(links) == 0 {
		return nil
	}
	return slices.MinFunc(links, func(a, b *link) int { return cmp.Compare(a.load(), b.load()) })
}

func (r *routes) newID(lead time.Duration) uuid.UUID {
	for {
		id := backdated(generateID(), lead)
		if to := r.of(id[:]); to.nearness == r.best && !to.isSpare {
			return id
		}
	}
}
