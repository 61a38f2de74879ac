//! The report as one HTML file.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::inside::COORDINATORS;
use super::plot::{Axis, Line, Marks, chart};
use super::table::{WAIT_COLUMNS, ms};
use super::{Inside, Phase, Report, Second};

/// The coordinator's steps that follow one another in a checkout.
const STEPS: [&str; 4] = ["validate", "vote", "timestamp", "decide"];

impl Report {
    pub fn to_html(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                title { (self.workload) }
                style { (PreEscaped(include_str!("page.css"))) }
                h1 {
                    (self.workload)
                    @if self.passed() { span.passed { "audit passed" } }
                    @else { span.failed { "audit failed" } }
                    @if self.generator_late { span.failed { "generator late" } }
                }
                p.quiet { (self.heading()) }
                (self.timelines())
                @for (index, phase) in self.phases.iter().enumerate() {
                    @if !phase.warmup { (phase.section(index)) }
                }
                h2 { "The run" }
                @for line in self.closing() { p.line { (line) } }
                p.line { (self.verdict()) }
            }
        };
        page.into_string()
    }

    fn timelines(&self) -> Markup {
        // A figure is given the second and its length: a phase may end with part of one.
        let line = |label, figure: fn(&Second, f64) -> Option<f64>| {
            let points = self.phases.iter().flat_map(|phase| {
                (0..).map(f64::from).zip(&phase.waits.seconds).filter_map(move |(at, second)| {
                    let length = (phase.length_s - at).min(1.0);
                    Some((phase.start_s + at + length / 2.0, figure(second, length)?))
                })
            });
            Line { label, points: points.collect() }
        };
        let rates = [
            line("bought", |second, length| Some(second.bought as f64 / length)),
            line("offered", |second, length| Some(second.offered as f64 / length)),
        ];
        let waits = [
            line("p50", |second, _| second.p50_ms),
            line("p99, the worse of winners' and losers'", |second, _| second.p99_ms),
            line("longest", |second, _| second.max_ms),
        ];
        let span = |phase: &Phase| (phase.start_s, phase.start_s + phase.length_s);
        let marks = Marks {
            shaded: self.phases.iter().filter(|phase| phase.warmup).map(span).collect(),
            events: self.faults.iter().map(|fault| (fault.at_s, fault.what.clone())).collect(),
        };
        let time = Axis::linear(self.phases.last().map_or(0.0, |phase| span(phase).1), " s");
        let rate = Axis::linear(heights(&rates).fold(0.0, f64::max), "");
        html! {
            (chart("Checkouts a second", &time, &rate, &rates, &marks))
            (chart("Waits in each second", &time, &Axis::waits(heights(&waits)), &waits, &marks))
        }
    }
}

impl Phase {
    fn section(&self, index: usize) -> Markup {
        html! {
            h2 { (self.heading(index)) }
            p.quiet { (self.answers()) }
            table.waits {
                tr { th { "wait, ms" } @for column in WAIT_COLUMNS { th { (column) } } }
                @for (label, cells) in self.wait_rows() {
                    tr { th { (label) } @for cell in cells { td { (cell) } } }
                }
            }
            (self.distribution())
            @if let Some(inside) = &self.inside { (inside.breakdown()) }
            table.facts {
                @for (label, text) in self.facts() { tr { th { (label) } td { (text) } } }
            }
        }
    }

    /// The x axis counts nines, which spreads out the tail.
    fn distribution(&self) -> Markup {
        let lines = self.classes().map(|class| {
            let points = self.waits.distribution_ms[&class].iter().skip(1);
            let points = points.map(|&(quantile, wait_ms)| (-(1.0 - quantile).log10(), wait_ms));
            Line { label: class.label(), points: points.collect() }
        });
        let lines: Vec<_> = lines.collect();
        let nines =
            lines.iter().filter_map(|line| line.points.last()).fold(1.0, |most, p| p.0.max(most));
        let tick = |nines: i32| {
            let digits = (nines - 2).max(0) as usize;
            (f64::from(nines), format!("{:.digits$}%", 100.0 - 100.0 / 10_f64.powi(nines)))
        };
        let quantiles = Axis::labelled((0..=(nines - 1e-6).ceil() as i32).map(tick));
        let waits = Axis::waits(heights(&lines));
        chart("Waits by percentile", &quantiles, &waits, &lines, &Marks::default())
    }
}

impl Inside {
    fn breakdown(&self) -> Markup {
        let find =
            |name| self.steps.iter().find(|step| step.place == COORDINATORS && step.name == name);
        let steps: Vec<_> = STEPS.into_iter().filter_map(find).collect();
        html! {
            figure {
                figcaption {
                    strong { "Where a checkout's time goes, on average" }
                    @for (index, step) in steps.iter().enumerate() {
                        span class={ "key c" (index) } {
                            (step.name) " " (ms(Some(step.mean_ms))) " ms"
                        }
                    }
                }
                div.bar {
                    @for (index, step) in steps.iter().enumerate() {
                        div class={ "c" (index) } style={ "flex-grow:" (step.mean_ms * 1e3) } {}
                    }
                }
            }
            @if let Some(branches) = self.waste_per_refusal() {
                p {
                    strong { "Wasted store work: " }
                    (format!("{branches:.2} branches"))
                    " voted for and undone for each refusal."
                }
            }
        }
    }
}

fn heights(lines: &[Line]) -> impl Iterator<Item = f64> {
    lines.iter().flat_map(|line| &line.points).map(|&(_, height)| height)
}
