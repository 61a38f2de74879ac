//! The fate of each message: when it arrives, how many times, or whether at all.

use std::time::Duration;

use ledgerline_model::NodeId;

use crate::{Dice, Time, ms, us};

/// From one node to another. The way back is a link of its own.
pub type Link = (NodeId, NodeId);

/// The longest that weather holds a message back.
const LONGEST_DELAY: Duration = ms(2_500);
/// The least that Linux uses.
const RETRANSMISSION_TIMEOUT: Duration = ms(200);

/// What befalls messages on every link, in parts per thousand.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lost: u32,
    pub repeated: u32,
    /// Held back for so long that whole transactions, or elections, overtake them.
    pub delayed: u32,
}

impl Weather {
    pub fn random(dice: &mut Dice) -> Self {
        let mut rate = |most| if dice.percent(40) { dice.scale(1, most) as u32 } else { 0 };
        Self { lost: rate(100), repeated: rate(200), delayed: rate(100) }
    }
}

/// What befalls everything that one machine sends, when its link is poor and not cut.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limp {
    /// At least this, and up to half as much again.
    pub delay: Duration,
    /// As in TCP, a lost message is sent again after a timeout, and those behind it wait.
    pub loss_per_thousand: u32,
}

/// One queue, which all that a machine sends and receives has to share.
#[derive(Clone, Copy, Debug)]
pub struct Bottleneck {
    pub node: NodeId,
    pub per_byte: Duration,
    /// No message waits in it for longer.
    pub longest: Duration,
}

/// Three zones that are far apart.
#[derive(Clone, Debug)]
pub struct Regions {
    /// By node: 0, 1 or 2.
    pub zones: Vec<usize>,
    /// Between the first and the second, the first and the third, and the second and the third.
    pub round_trips: [Duration; 3],
}

impl Regions {
    fn one_way(&self, (from, to): Link) -> Duration {
        let [from, to] = [from, to].map(|node| self.zones[usize::from(node.0)]);
        if from == to { Duration::ZERO } else { self.round_trips[from + to - 1] / 2 }
    }
}

pub struct Network {
    pub weather: Weather,
    /// With the time at which it will be empty.
    bottleneck: Option<(Bottleneck, Time)>,
    latency: Duration,
    /// By node: what takes the place of `latency` on its links, if it is longer. No healing ends this.
    distances: Vec<Duration>,
    /// No healing ends this either.
    pub regions: Option<Regions>,
    nodes: usize,
    links: Vec<LinkState>,
    /// By sender.
    limps: Vec<Limp>,
    /// The latest time for which any message has been scheduled.
    horizon: Time,
    /// When the last message that was sent before the healing arrives.
    pub last_straggler: Time,
}

#[derive(Clone, Default)]
struct LinkState {
    /// Faults may overlap, so they are counted.
    cuts: u32,
    /// Messages queue until then, as in a connection whose packets are being sent again.
    clogged_until: Time,
    /// Every message takes this much longer.
    delay: Duration,
    last_arrival: Time,
}

impl Network {
    pub fn new(nodes: usize, latency: Duration) -> Self {
        let links = vec![LinkState::default(); nodes * nodes];
        let (weather, horizon, last_straggler) = Default::default();
        let distances = vec![latency; nodes];
        let limps = vec![Limp::default(); nodes];
        Self {
            weather,
            bottleneck: None,
            latency,
            distances,
            regions: None,
            nodes,
            links,
            limps,
            horizon,
            last_straggler,
        }
    }

    pub(super) fn add_node(&mut self) {
        let longer = |row: &[LinkState]| [row, &[LinkState::default()]].concat();
        self.links = self.links.chunks(self.nodes).flat_map(longer).collect();
        self.nodes += 1;
        self.links.resize(self.nodes * self.nodes, LinkState::default());
        self.distances.push(self.latency);
        self.limps.push(Limp::default());
    }

    /// From now on, messages between this node and any other take that long on average, or longer.
    pub fn move_away(&mut self, node: NodeId, distance: Duration) {
        self.distances[usize::from(node.0)] = distance.max(self.latency);
    }

    pub fn cut(&mut self, links: &[Link]) {
        links.iter().for_each(|&link| self.link(link).cuts += 1);
    }

    pub fn mend(&mut self, links: &[Link]) {
        links.iter().for_each(|&link| self.link(link).cuts -= 1);
    }

    pub fn clog(&mut self, links: &[Link], until: Time) {
        links.iter().for_each(|&link| self.link(link).clogged_until = until);
    }

    pub fn delay(&mut self, links: &[Link], delay: Duration) {
        links.iter().for_each(|&link| self.link(link).delay = delay);
    }

    pub fn limp(&mut self, sender: NodeId, limp: Limp) {
        self.limps[usize::from(sender.0)] = limp;
    }

    pub fn narrow(&mut self, bottleneck: Option<Bottleneck>) {
        self.bottleneck = bottleneck.map(|it| (it, Time::ZERO));
    }

    /// When a message of that size, which is sent now, is past any bottleneck.
    pub fn departure(&mut self, (from, to): Link, bytes: usize, now: Time) -> Time {
        match &mut self.bottleneck {
            Some((it, empty_at)) if [from, to].contains(&it.node) => {
                *empty_at = (now.max(*empty_at) + it.per_byte * bytes as u32).min(now + it.longest);
                *empty_at
            }
            _ => now,
        }
    }

    /// Messages that are already on their way still take their time.
    pub fn heal(&mut self) {
        let (horizon, distances) = (self.horizon, std::mem::take(&mut self.distances));
        let healed = Self::new(self.nodes, self.latency);
        let regions = self.regions.take();
        *self = Self { horizon, last_straggler: horizon, distances, regions, ..healed };
    }

    pub fn is_cut(&self, link: Link) -> bool {
        self.links[self.index(link)].cuts > 0
    }

    /// When the copies of a message that is sent now arrive.
    pub fn arrivals(&mut self, link: Link, now: Time, dice: &mut Dice) -> [Option<Time>; 2] {
        let weather = self.weather;
        if self.is_cut(link) || dice.u32(..1000) < weather.lost {
            return [None, None];
        }
        let [from, to] = [link.0, link.1].map(|node| self.distances[usize::from(node.0)]);
        let mut latency = around(from.max(to), dice);
        latency += self.regions.as_ref().map_or(Duration::ZERO, |it| it.one_way(link));
        let Limp { delay, loss_per_thousand } = self.limps[usize::from(link.0.0)];
        if !delay.is_zero() {
            latency += delay + dice.within(delay / 2);
        }
        if loss_per_thousand > 0 && dice.u32(..1000) < loss_per_thousand {
            latency += RETRANSMISSION_TIMEOUT;
        }
        let link = self.link(link);
        latency += link.delay;
        link.last_arrival = link.last_arrival.max(now.max(link.clogged_until) + latency);
        let in_order = link.last_arrival;
        let late = |dice: &mut Dice| in_order + dice.span(us(100), LONGEST_DELAY);
        let first = if dice.u32(..1000) < weather.delayed { late(dice) } else { in_order };
        let second = (dice.u32(..1000) < weather.repeated).then(|| late(dice));
        self.horizon = self.horizon.max(first).max(second.unwrap_or(first));
        [Some(first), second]
    }

    pub fn latency(&self, dice: &mut Dice) -> Duration {
        around(self.latency, dice)
    }

    fn link(&mut self, link: Link) -> &mut LinkState {
        let index = self.index(link);
        &mut self.links[index]
    }

    fn index(&self, (from, to): Link) -> usize {
        usize::from(from.0) * self.nodes + usize::from(to.0)
    }
}

fn around(mean: Duration, dice: &mut Dice) -> Duration {
    mean / 2 + dice.within(mean)
}

/// Every link from one of `from` to one of `to`.
pub fn one_way(from: &[NodeId], to: &[NodeId]) -> Vec<Link> {
    from.iter().flat_map(|&a| to.iter().map(move |&b| (a, b))).filter(|(a, b)| a != b).collect()
}

pub fn both_ways(these: &[NodeId], those: &[NodeId]) -> Vec<Link> {
    [one_way(these, those), one_way(those, these)].concat()
}
