//! Chooses a story's cluster and plot for a seed, and runs it.

use anyhow::{Context, Result};

use crate::clients::{Clients, Everyday};
use crate::cluster::page_cache::PageCache;
use crate::plots::{limits, rush, spread_out, storm};
use crate::{Dice, Setup, Sim, Story, Time, both, group_size, ms, trace};

impl Story {
    /// Forms a random cluster, loads it, demands that it recovers from whatever was done to it, and
    /// checks everything that its clients were told.
    pub fn tell(self, seed: u64) -> Result<Sim> {
        if self == Self::Claims {
            return crate::claiming::tell(seed);
        }
        if self == Self::Regions {
            return crate::regions::tell(self, seed);
        }
        if self == Self::Regroup {
            return crate::regrouping::tell(seed);
        }
        if self == Self::Carts {
            return crate::carts::tell(seed);
        }
        if self == Self::Upheaval {
            return crate::upheaval::tell(seed);
        }
        if self == Self::Upgrade {
            return crate::upgrading::tell(seed);
        }
        if self == Self::Attrition {
            return crate::attrition::tell(seed);
        }
        if self == Self::Outages {
            return crate::outages::tell(seed, 0);
        }
        if self == Self::Tangle {
            return crate::tangle::tell(seed);
        }
        if matches!(self, Self::Split | Self::SplitAlone) {
            return crate::splitting::tell(self, seed);
        }
        if self == Self::Heal || self == Self::Archive && seed % 8 == 1 {
            return crate::healing::tell(self, seed);
        }
        if self == Self::Reshape || self == Self::Archive && seed.is_multiple_of(4) {
            return crate::reshaping::tell(self, seed);
        }
        // Otherwise the stories of one seed would all have a cluster of the same shape.
        let mut dice = (0..self as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
        let setup = Setup::random(&mut dice, group_size(seed));
        let plot = match self {
            Self::Cold | Self::Archive => dice.pick(&[Self::Storm, Self::Limits]),
            Self::Frames => dice.pick(&[Self::Storm, Self::Limits, Self::Rush]),
            _ => self,
        };
        let setup = match plot {
            Self::Storm
            | Self::Cold
            | Self::Reshape
            | Self::Heal
            | Self::Split
            | Self::SplitAlone
            | Self::Frames
            | Self::Upheaval
            | Self::Upgrade
            | Self::Attrition
            | Self::Outages
            | Self::Claims
            | Self::Regions
            | Self::Regroup
            | Self::Tangle
            | Self::Carts
            | Self::Archive => setup,
            Self::Chronic => setup.with_usual_queues(),
            Self::Limits => setup.with_small_limits(&mut dice),
            Self::Slog => setup.with_small_limits(&mut dice).with_slow_machines(&mut dice),
            Self::Rush => setup.with_slow_machines(&mut dice).in_proportion(),
        };
        trace!(Time::ZERO, "{setup:?}");
        let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
        sim.cluster.run = Some((self, seed));
        // With dice of its own, so that old seeds keep their faults.
        spread_out(&mut sim, &mut Dice::new(!seed));
        if self == Self::Cold {
            for node in sim.setup.topology.nodes() {
                let cache = PageCache::new(dice.span(ms(100), ms(2_000)), dice.fork());
                sim.cluster.host(node).drive.state().page_cache = Some(cache);
            }
        }
        sim.cluster.keeps_frames_whole = self == Self::Frames;
        let readers = self.start_readers(&mut sim, seed);
        let told = match plot {
            Self::Storm
            | Self::Cold
            | Self::Reshape
            | Self::Heal
            | Self::Split
            | Self::SplitAlone
            | Self::Frames
            | Self::Upheaval
            | Self::Upgrade
            | Self::Attrition
            | Self::Outages
            | Self::Claims
            | Self::Regions
            | Self::Regroup
            | Self::Tangle
            | Self::Carts
            | Self::Archive => {
                let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
                storm(&mut sim, &mut clients, &mut dice)
            }
            Self::Limits | Self::Slog => limits(&mut sim, &mut dice),
            Self::Rush => rush(&mut sim, &mut dice),
            Self::Chronic => crate::chronic::tell(&mut sim, &mut dice),
        };
        // The last checks ask for digests, for which a replica copies its newest rows in one turn.
        sim.cluster.checks_turns = false;
        // A run that was late may have given wrong answers too, which would matter more.
        both(told, sim.finish())?;
        readers.map_or(Ok(()), |it| it.check(&mut sim)).map(|()| sim)
    }
}
