//! The stream to one coordinator, and whether that coordinator seems to be alive.
//!
//! Silence is counted in the driver's sweeps rather than in time, so a client that was itself
//! paused or starved does not blame the coordinators.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use ledgerline_model::{Rejection, limits::WINDOW_SPAN};
use ledgerline_proto::pb::{self, reply::Response};
use ledgerline_proto::{BATCH_BYTES, BATCH_CALLS, Call, Encoded};
use prost::Message;
use tokio::{sync::mpsc, time::Instant};

use crate::Error;
use crate::dial::{self, Dialler};
use crate::inflow::Inflow;

/// Calls that may wait for room in the socket.
const QUEUED_CALLS: usize = 65_536;
/// The window until a coordinator names one, which takes a round trip. Guessed.
const FIRST_WINDOW: usize = 256;
/// No call has this tag.
pub const PROBE_TAG: u64 = 0;
const PROBE_TIMEOUT_MS: u32 = 1_000;

/// How often the driver looks over its links and calls.
pub const SWEEP: Duration = Duration::from_millis(20);
/// Sweeps between probes, and between tries at connecting.
const PROBE_SWEEPS: u32 = 10;
const WORRIED_PROBE_SWEEPS: u32 = 2;
/// After this many sweeps without a sign of life, calls go elsewhere.
const DISTRUST_SWEEPS: u32 = 15;
/// A probe that has had no answer for this long is taken to be lost.
const LOST_PROBE_SWEEPS: u32 = 50;
/// After this many the connection is replaced: its far end may be gone without a word.
const CLOSE_SWEEPS: u32 = 150;

pub struct Link {
    dialler: Dialler,
    stream: Option<Stream>,
    /// Counts the streams opened, so that a call knows whether its own is still there.
    opened: u32,
    trusted: bool,
    inflow: Inflow,
    /// A whole message has come since the last sweep.
    has_spoken: bool,
    /// How many calls the coordinator asks for at once.
    window: usize,
    /// The last stream that was rejected as it opened, and so had none of its calls read.
    rejected: Option<(u32, Rejection)>,
    /// Why the stream could not be opened, or broke, until the driver has asked.
    failure: Option<String>,
    sweeps_since_probe: u32,
    /// `None` unless a probe is waiting for a sign of life.
    silent_sweeps: Option<u32>,
    /// The age of the probe that is out, and how long the last few took.
    probe_sweeps: Option<u32>,
    lags: [u32; 3],
    /// When the probe that is out was sent, unless an answer could be to a lost one before it.
    probe_sent: Option<Instant>,
    has_lost_a_probe: bool,
    /// The shortest that any probe has taken. It is timed, since an idle client sweeps seldom.
    distance: Option<u32>,
}

struct Stream {
    calls: mpsc::Sender<Call>,
    replies: BoxStream<'static, Result<pb::Replies, Error>>,
}

impl Link {
    pub fn new(dialler: Dialler) -> Self {
        Self {
            dialler,
            rejected: None,
            failure: None,
            stream: None,
            opened: 0,
            trusted: true,
            inflow: Inflow::default(),
            has_spoken: false,
            window: FIRST_WINDOW,
            sweeps_since_probe: PROBE_SWEEPS,
            silent_sweeps: None,
            probe_sweeps: None,
            lags: [0; 3],
            probe_sent: None,
            has_lost_a_probe: false,
            distance: None,
        }
    }

    /// Names the open stream, if there is one.
    pub fn stream(&self) -> Option<u32> {
        self.stream.as_ref().map(|_| self.opened)
    }

    pub fn rejection_of(&self, stream: u32) -> Option<&Rejection> {
        self.rejected.as_ref().filter(|(rejected, _)| *rejected == stream).map(|(_, why)| why)
    }

    pub fn take_failure(&mut self) -> Option<String> {
        self.failure.take()
    }

    /// It has not broken or fallen silent since it last spoke.
    pub fn is_trusted(&self) -> bool {
        self.trusted
    }

    pub fn window(&self) -> usize {
        self.window
    }

    /// With the calls that are merely in the network, which load nobody. If those counted, a distant client's
    /// window could not grow, and its new calls alone would fill it.
    pub fn window_from_here(&self) -> usize {
        let round_trip = SWEEP * self.distance();
        self.window + (self.window as f64 * round_trip.div_duration_f64(WINDOW_SPAN)) as usize
    }

    /// In sweeps, how long the coordinator takes to answer at best. A hiccup does not show in it.
    pub fn lag(&self) -> u32 {
        self.lags.into_iter().fold(u32::MAX, u32::min)
    }

    /// In sweeps, the round trip with no queue in it. Zero until a probe has been answered.
    pub fn distance(&self) -> u32 {
        self.distance.unwrap_or(0)
    }

    /// When the last probe was sent, unless an answer could be to a lost one before it.
    pub fn probe_sent(&self) -> Option<Instant> {
        self.probe_sent
    }

    /// Returns the stream that took the call, unless there is none or it is full.
    pub fn send(&self, call: Call) -> Option<u32> {
        self.stream.as_ref()?.calls.try_send(call).ok().map(|()| self.opened)
    }

    /// Connects, asks who leads, and notices silence. A `worried` driver asks more often.
    pub fn sweep(&mut self, worried: bool, now: Instant) {
        self.sweeps_since_probe += 1;
        self.probe_sweeps = self.probe_sweeps.map(|age| age + 1);
        if self.probe_sweeps.take_if(|age| *age >= LOST_PROBE_SWEEPS).is_some() {
            self.has_lost_a_probe = true;
        }
        let hurry = worried && self.stream.is_some();
        let between_probes = if hurry { WORRIED_PROBE_SWEEPS } else { PROBE_SWEEPS };
        let is_in_a_long_message = self.inflow.take() & !std::mem::take(&mut self.has_spoken);
        match &mut self.silent_sweeps {
            Some(sweeps) if is_in_a_long_message => *sweeps = 0,
            Some(CLOSE_SWEEPS) => self.close(),
            Some(sweeps) => {
                *sweeps += 1;
                self.trusted &= *sweeps < DISTRUST_SWEEPS;
            }
            None if self.sweeps_since_probe >= between_probes => self.probe(now),
            None => {}
        }
    }

    /// `None` when the stream has just broken.
    pub fn poll_replies(
        &mut self,
        context: &mut Context,
        now: Instant,
    ) -> Poll<Option<Vec<pb::Reply>>> {
        let Some(stream) = &mut self.stream else { return Poll::Pending };
        let next = ready!(stream.replies.poll_next_unpin(context));
        let Some(Ok(pb::Replies { replies, window })) = next else {
            match next {
                Some(Err(Error::Rejected(why))) => self.rejected = Some((self.opened, why)),
                Some(Err(Error::Unavailable(why))) => self.failure = Some(why),
                _ => {}
            }
            self.close();
            return Poll::Ready(None);
        };
        (self.window, self.has_spoken) = (window.max(1) as usize, true);
        // The API's threads can turn calls away even while the node's own thread is stuck.
        let is_from_the_node = |reply: &pb::Reply| {
            !matches!(reply.response, Some(Response::Unavailable(_) | Response::Rejected(_)))
        };
        if replies.iter().any(is_from_the_node) {
            (self.trusted, self.silent_sweeps) = (true, None);
        }
        if replies.iter().any(|reply| reply.tag == PROBE_TAG)
            && let Some(lag) = self.probe_sweeps.take()
        {
            self.lags = [self.lags[1], self.lags[2], lag];
            if let Some(sent) = self.probe_sent {
                let took = (now - sent).div_duration_f64(SWEEP) as u32;
                self.distance = Some(self.distance.map_or(took, |least| least.min(took)));
            }
        }
        Poll::Ready(Some(replies))
    }

    fn probe(&mut self, now: Instant) {
        if self.stream.is_none() {
            self.stream = Some(Stream::open(self.dialler.clone(), self.inflow.clone()));
            self.opened = self.opened.wrapping_add(1);
        }
        // One at a time, because they all have the same tag.
        if self.probe_sweeps.is_none() {
            let request = Some(Encoded::Leaders(pb::Empty {}));
            let probe = Call { tag: PROBE_TAG, timeout_ms: PROBE_TIMEOUT_MS, request };
            self.probe_sweeps = self.send(probe).map(|_| 0);
            self.probe_sent = (!std::mem::take(&mut self.has_lost_a_probe)).then_some(now);
        }
        (self.sweeps_since_probe, self.silent_sweeps) = (0, Some(0));
    }

    fn close(&mut self) {
        (self.stream, self.trusted, self.silent_sweeps) = (None, false, None);
        self.probe_sweeps = None;
    }
}

/// The coordinator's end of a stream, for a test to play.
#[cfg(test)]
pub type FarEnd = (mpsc::Receiver<Call>, mpsc::UnboundedSender<pb::Replies>);

#[cfg(test)]
impl Link {
    pub fn play(&mut self) -> FarEnd {
        let (stream, far_end) = Stream::played();
        self.stream = Some(stream);
        far_end
    }
}

impl Stream {
    #[cfg(test)]
    fn played() -> (Self, FarEnd) {
        let ((calls, sent), (replies, mut arrived)) =
            (mpsc::channel(QUEUED_CALLS), mpsc::unbounded_channel());
        let arrivals = stream::poll_fn(move |context| arrived.poll_recv(context));
        (Self { calls, replies: arrivals.map(Ok).boxed() }, (sent, replies))
    }

    /// Takes calls at once. It connects as its replies are polled.
    fn open(dialler: Dialler, inflow: Inflow) -> Self {
        #[cfg(test)]
        if let Some(node) = crate::simulated::node_at(dialler.address()) {
            let (stream, far_end) = Self::played();
            crate::simulated::connect(node, far_end);
            return stream;
        }
        let (calls, mut queue) = mpsc::channel(QUEUED_CALLS);
        let batches = stream::poll_fn(move |context| poll_batch(&mut queue, context));
        let connect = async move {
            let mut node = inflow.watching(dialler.connect().await?);
            let replies =
                node.stream(dialler.request(batches)).await.map_err(dial::error_of)?.into_inner();
            Ok::<_, Error>(replies.map_err(Error::unavailable))
        };
        Self { calls, replies: stream::once(connect).try_flatten().boxed() }
    }
}

/// Whatever is queued when the connection can take more. Batches grow with load, without a timer.
fn poll_batch(queue: &mut mpsc::Receiver<Call>, context: &mut Context) -> Poll<Option<pb::Calls>> {
    queue.poll_recv(context).map(|first| {
        let mut bytes = first.as_ref()?.encoded_len();
        let mut calls = Vec::with_capacity(BATCH_CALLS.min(1 + queue.len()));
        calls.extend(first);
        while bytes < BATCH_BYTES
            && calls.len() < BATCH_CALLS
            && let Ok(call) = queue.try_recv()
        {
            bytes += call.encoded_len();
            calls.push(call);
        }
        Some(pb::Calls { calls })
    })
}
