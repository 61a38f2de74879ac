//! Line charts as inline SVG, so that the report is one file without scripts.

use itertools::Itertools;
use maud::{Markup, html};

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 270.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 36.0;
const TOP: f64 = 14.0;
const BOTTOM: f64 = HEIGHT - 30.0;

pub struct Line {
    pub label: &'static str,
    pub points: Vec<(f64, f64)>,
}

pub struct Axis {
    /// Ascending. The first and the last are the ends of the axis.
    ticks: Vec<(f64, String)>,
    logarithmic: bool,
}

#[derive(Default)]
pub struct Marks {
    /// Stretches of the x axis to shade.
    pub shaded: Vec<(f64, f64)>,
    /// Places on the x axis, and what happened there.
    pub events: Vec<(f64, String)>,
}

impl Axis {
    /// From 0 to at least `most`, in round steps.
    pub fn linear(most: f64, unit: &str) -> Self {
        let least_step = most.max(1.0) / 7.0;
        let power = 10_f64.powf(least_step.log10().floor());
        let step =
            [1.0, 2.0, 5.0, 10.0].map(|n| n * power).into_iter().find(|&step| step >= least_step);
        let step = step.unwrap_or(least_step).max(1.0);
        let values = (0..=(most / step).ceil().max(1.0) as u32).map(|n| f64::from(n) * step);
        Self::labelled(values.map(|value| (value, format!("{value}{unit}"))))
    }

    /// Powers of ten around these waits. Longer ones, give-ups among them, are drawn at the top.
    pub fn waits(waits_ms: impl Iterator<Item = f64>) -> Self {
        let (least, most) = waits_ms.minmax().into_option().unwrap_or((1.0, 10.0));
        let low = (least.log10().floor() as i32).clamp(-1, 3);
        let high = (most.log10().ceil() as i32).clamp(low + 1, 4);
        let label = |ms: f64| if ms < 1e3 { format!("{ms} ms") } else { format!("{} s", ms / 1e3) };
        let ticks = (low..=high).map(|power| 10_f64.powi(power)).map(|ms| (ms, label(ms)));
        Self { logarithmic: true, ..Self::labelled(ticks) }
    }

    pub fn labelled(ticks: impl Iterator<Item = (f64, String)>) -> Self {
        Self { ticks: ticks.collect(), logarithmic: false }
    }

    /// Where a value falls between the coordinates of the axis's two ends.
    fn place(&self, value: f64, start: f64, end: f64) -> f64 {
        let scaled = |value: f64| if self.logarithmic { value.ln() } else { value };
        let (low, high) = (self.ticks[0].0, self.ticks[self.ticks.len() - 1].0);
        let share = (scaled(value.clamp(low, high)) - scaled(low)) / (scaled(high) - scaled(low));
        ((start + share * (end - start)) * 10.0).round() / 10.0
    }
}

pub fn chart(title: &str, x: &Axis, y: &Axis, lines: &[Line], marks: &Marks) -> Markup {
    let across = |value| x.place(value, LEFT, RIGHT);
    let up = |value| y.place(value, BOTTOM, TOP);
    let path = |line: &Line| {
        line.points.iter().map(|&(x, y)| format!("{},{}", across(x), up(y))).join(" ")
    };
    html! {
        figure {
            figcaption {
                strong { (title) }
                @for (index, line) in lines.iter().enumerate() {
                    span class={ "key c" (index) } { (line.label) }
                }
            }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(title) {
                @for &(from, to) in &marks.shaded {
                    rect.shaded x=(across(from)) y=(TOP)
                        width=(across(to) - across(from)) height=(BOTTOM - TOP) {
                        title { "warm-up" }
                    }
                }
                @for (value, label) in &y.ticks {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(up(*value)) y2=(up(*value)) {}
                    text x=(LEFT - 8.0) y=(up(*value) + 4.0) text-anchor="end" { (label) }
                }
                @for (value, label) in &x.ticks {
                    text x=(across(*value)) y=(BOTTOM + 20.0) text-anchor="middle" { (label) }
                }
                @for (value, what) in &marks.events {
                    line.event x1=(across(*value)) x2=(across(*value)) y1=(TOP) y2=(BOTTOM) {
                        title { (what) }
                    }
                }
                @for (index, line) in lines.iter().enumerate() {
                    polyline class={ "c" (index) } points=(path(line)) {}
                }
            }
        }
    }
}
