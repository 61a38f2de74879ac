// Polls /v1/overview and draws it. Keys are other people's input, so the page is built from
// elements and text nodes, never from markup.

const PERIOD_MS = 1000;
const PATIENCE_MS = 5000;
const CHART_MINUTES = 15;
/** The application of the root token. */
const ROOT_APP = "root";

const PHASES = [
  ["validate", "Validate", "Until the most contended store votes or refuses, queueing included"],
  ["vote", "Vote", "Until the other stores have checked their parts and voted"],
  ["timestamp", "Timestamp", "Fetching the commit's place in the order"],
  ["decide", "Decide", "Until the outcome is on a majority of coordinators' disks"],
  ["waited", "Queued for a key", "Of those that had to queue"],
  ["held", "Keys held", "From claim to finish"],
  ["sync", "Disk sync", "One forced write of a log, on any node"],
  ["read", "Snapshot read", "From arrival to answer"],
];
const WORK = { catalog: "timestamps", decision: "decisions", shard: "branches" };
const STANDINGS = { silent: "bad", suspect: "warn", catching_up: "warn", copying: "warn", sound: "sound" };

const $ = (selector) => document.querySelector(selector);
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const words = (name) => name.replaceAll("_", " ");
const count = (n) => (n == null ? "–" : Math.round(n).toLocaleString("en"));
const ms = (n) => (n == null ? "–" : n < 100 ? n.toFixed(1) : count(n));
const some = (names, all = names.length) =>
  names.slice(0, 5).join(", ") + (all > 5 ? ` and ${all - 5} more` : "");

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}
const span = (className, ...children) => element("span", { className }, ...children);
const code = (text) => element("code", { title: text }, text);

// Talking to the coordinator

class SignInNeeded extends Error {}

/** `app` names whose transaction ids are meant, which only an administrator may do. */
async function get(path, app) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    headers: { ...(token && { Authorization: `Bearer ${token}` }), ...(app && { "Ledgerline-App": app }) },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const body = await response.json();
  // Someone has signed in meanwhile, and a refusal of the old token must not sign them out.
  if (token !== sessionStorage.getItem("token")) return get(path, app);
  if (response.status === 401 || response.status === 403) throw new SignInNeeded(body.detail);
  if (!response.ok) throw new Error(body.detail);
  return body;
}

async function poll() {
  if (!document.hidden && $("#sign-in").hidden) {
    const began = performance.now();
    await get("v1/overview").then(remember).then(draw).catch(drawFailure);
    setTimeout(poll, began + PERIOD_MS - performance.now());
  } else {
    setTimeout(poll, PERIOD_MS / 10);
  }
}

function drawFailure(error) {
  if (!(error instanceof SignInNeeded)) {
    $("main").classList.add("stale");
    return drawHealth("bad", "This coordinator does not answer");
  }
  $("#sign-in-problem").textContent = sessionStorage.getItem("token") ? error.message : "";
  sessionStorage.removeItem("token");
  $("main").hidden = true;
  $("#sign-in").hidden = false;
  $("#sign-in").token.focus();
  drawHealth("warn", "Not signed in");
}

async function lookUp(id) {
  $("#lookup").txn.value = id;
  const path = `v1/transactions/${encodeURIComponent(id)}?explain=true&timeout_ms=${PATIENCE_MS / 2}`;
  const failed = (error) => [span("bad", "could not be looked up"), `: ${error.message}`];
  const story = await (sessionStorage.getItem("token") ? askEachApp : askTheOnlyApp)(path).catch(failed);
  $("#outcome").replaceChildren(code(id), " ", ...story);
  $("#outcome").hidden = false;
  $("#outcome").scrollIntoView({ block: "nearest" });
}

const isDecided = ({ outcome }) => outcome !== "unknown";
const unknown = (why) => [span("warn", "unknown"), `: ${why}`];

async function askTheOnlyApp(path) {
  const found = await get(path);
  if (isDecided(found)) return [...describeOutcome(found), ...describeCourse(found)];
  return [...unknown("it is in flight, or was never seen. It may still commit."), ...describeCourse(found)];
}

/** With tokens, each application has its own ids, and an operator seldom knows whose one is. */
async function askEachApp(path) {
  const tokens = await get("v1/tokens").catch((error) => {
    if (!(error instanceof SignInNeeded)) throw error;
  });
  if (!tokens) {
    const found = await get(path);
    const blind = "Other applications' transactions, committed or not, show only to a token with `admin`.";
    if (isDecided(found)) return [...describeOutcome(found), `, for this token's application. ${blind}`, ...describeCourse(found)];
    return [...unknown(`this token's own application has no outcome for it. ${blind}`), ...describeCourse(found)];
  }
  const apps = [...new Set([ROOT_APP, ...tokens.map(({ app }) => app)])];
  const answers = await Promise.all(apps.map(async (app) => ({ app, ...(await get(path, app)) })));
  const told = answers.filter(isDecided).flatMap((it) => [...describeOutcome(it), `, for ${it.app}. `]);
  const untold = unknown(`it is in flight, or was never seen from ${some(apps)}. ` +
    "For an application that no longer has a token, use `ledgerline lookup --as-app`.");
  return [...(told.length ? told : untold), ...answers.flatMap(describeCourse)];
}

function describeOutcome({ outcome, timestamp, reason, op, at }) {
  if (outcome === "committed") return [span("good", "committed"), " at ", code(timestamp)];
  const place = at ? `, at ${[at.shard ?? at.store, at.partition, at.key].filter(Boolean).join(" › ")}` : "";
  return [span("bad", "aborted"), `: ${words(reason)}`, op == null ? "" : `, in ops[${op}]`, place];
}

/** Where its time went, if that is kept. Each id leads to its own explanation. */
function describeCourse({ explain }) {
  if (!explain) return [];
  const line = (...children) => element("p", {}, ...children);
  const link = (id) => element("button", { className: "id", onclick: () => lookUp(id) }, id);
  const row = (step) => element("tr", {},
    ...[step.step, `${ms(step.ms)} ms`, step.detail].map((it) => element("td", {}, it)));
  const holders = explain.steps.map((it) => it.waited_for.held_by).filter(Boolean);
  return [
    line(element("strong", {}, explain.summary)),
    element("table", {}, ...explain.steps.map(row)),
    line(`It began at ${explain.began}.`),
    ...holders.map((id) => line("The key was held by ", link(id))),
    explain.retry_of ? line("It is a retry of ", link(explain.retry_of)) : "",
    explain.traceparent ? line("Its trace: ", code(explain.traceparent)) : "",
  ];
}

// Drawing

/** The coordinator's history, oldest first. Times are by its clock. */
let samples = [];
let lastSurvey;

async function remember(overview) {
  if (overview.survey === lastSurvey + 1) samples.push(overview.sample);
  else if (overview.survey !== lastSurvey) samples = await get("v1/overview/history");
  lastSurvey = overview.survey;
  samples = samples.filter((it) => overview.sample.unix_ms - it.unix_ms <= CHART_MINUTES * 60_000);
  return overview;
}

function draw(overview) {
  const { seconds, timings, groups, sample: { committed, aborted } } = overview;
  const rate = (n) => (seconds ? n / seconds : null);
  $("main").hidden = false;
  $("main").classList.remove("stale");

  drawFindings(overview);
  const inDoubt = sum(groups.map((group) => group.in_doubt));
  const tile = (name, value, className = "") =>
    element("div", { className: "card" },
      element("dt", {}, name), element("dd", { className }, value));
  $("#tiles").replaceChildren(
    tile("Committed / s", count(committed)),
    tile("Aborted / s", count(aborted)),
    tile("p99, ms", ms(timings.total?.p99_ms)),
    tile("Reads / s", count(rate(timings.read?.count ?? 0))),
    tile("Waiting for keys", count(sum(groups.map((group) => group.waiters)))),
    tile("In doubt", count(inDoubt), inDoubt ? "bad" : ""),
  );
  drawChart($("#throughput"), "committed", "aborted");
  drawChart($("#latency"), "p50_ms", "p99_ms");
  drawIncidents();

  drawTable($("#phases"), PHASES.map(([key, name, title]) => ({ name, title, ...timings[key] })), [
    { name: "", show: ({ name, title }) => element("span", { title }, name) },
    { name: "p50 ms", number: (phase) => ms(phase.p50_ms) },
    { name: "p99 ms", number: (phase) => ms(phase.p99_ms) },
    { name: "", bar: (phase) => phase.p99_ms ?? 0 },
  ]);
  drawTable($("#hottest"), overview.hottest, [
    { name: "Partition", show: (hot) => code(hot.partition) },
    { name: "Shard", show: (hot) => hot.shard },
    { name: "/ s", number: (hot) => count(hot.per_second) },
    { name: "", bar: (hot) => hot.per_second },
  ], "Nothing is being written.");
  const reasons = Object.entries(overview.aborted).filter(([, n]) => n > 0);
  drawTable($("#reasons"), reasons.sort(([, a], [, b]) => b - a), [
    { name: "Reason", show: ([reason]) => words(reason) },
    { name: "/ s", number: ([, n]) => count(rate(n)) },
    { name: "", bar: ([, n]) => n },
  ], "None in the last second.");
  drawLocks(overview.locks, groups.every((group) => group.leader));
  drawGroups(groups, rate);
  drawTable($("#hosts"), overview.layout.hosts, [
    { name: "Host", show: ({ name, up }) => span(up ? "" : "bad", name) },
    { name: "Zone", show: ({ zone }) => zone ?? "" },
    { name: "Nodes up", number: ({ up, nodes }) => `${up} of ${nodes}` },
    { name: "Spares up", number: ({ spares }) => count(spares) },
    { name: "Safe to restart", show: (host) => restartable(host, overview.restartable) },
  ]);
}

function restartable({ name, safe_to_restart, restart_obstacle }, nodesByHost) {
  const nodes = new Map(nodesByHost).get(name);
  if (safe_to_restart) return "Yes";
  return nodes ? `One node at a time: ${some(nodes)}` : span("bad", `No: ${restart_obstacle}`);
}

function drawHealth(className, text) {
  Object.assign($("#health"), { className: `pill ${className}`, textContent: text });
}

const describeFinding = ({ what, names, count }) => [`${what}: `, element("b", {}, some(names, count))];

function drawFindings({ nodes, silent, groups, sample: { findings } }) {
  const leaderless = groups.filter((group) => !group.leader);
  const losses = groups.flatMap((group) => group.losses);
  $("#findings").hidden = !findings.length;
  $("#findings").replaceChildren(...findings.map((it) => element("li", {}, ...describeFinding(it))));
  const led = groups.length - leaderless.length;
  drawHealth(
    leaderless.length || losses.length ? "bad" : findings.length ? "warn" : "good",
    `${nodes - silent.length} of ${nodes} nodes up, ${led} of ${groups.length} groups led`,
  );
}

/** A finding that goes on from one sample to the next is one row. */
function drawIncidents() {
  const incidents = [];
  let open = new Map();
  for (const { unix_ms, findings } of samples) {
    open = new Map(findings.map((finding) => {
      const key = JSON.stringify(finding);
      const incident = open.get(key) ?? { finding, from: unix_ms };
      if (!open.has(key)) incidents.push(incident);
      return [key, Object.assign(incident, { until: unix_ms })];
    }));
  }
  const time = (unixMs) => new Date(unixMs).toLocaleTimeString();
  drawTable($("#incidents"), incidents.reverse(), [
    { name: "First seen", show: ({ from }) => time(from) },
    { name: "Last seen", show: ({ until }) => time(until) },
    { name: "", show: ({ finding }) => span("", ...describeFinding(finding)) },
  ], "Nothing has been wrong.");
}

function drawLocks(locks, allHeard) {
  const link = ({ transaction }) =>
    element("button", { className: "id", onclick: () => lookUp(transaction) }, transaction);
  const colours = { in_doubt: "bad", waiting: "warn" };
  const keys = (pairs) => pairs.map(([partition, key], index) => {
    if (!key) return partition;
    return partition === pairs[index - 1]?.[0] ? key : `${partition} › ${key}`;
  });
  drawTable($("#locks"), locks, [
    { name: "Transaction", show: link },
    { name: "State", show: ({ state }) => span(colours[state] ?? "", words(state)) },
    { name: "Age, ms", number: (lock) => count(lock.age_ms) },
    { name: "Shard", show: (lock) => lock.shard },
    { name: "Keys", show: (lock) => code(keys(lock.keys).join(", ")) },
  ], allHeard ? "Nothing is in doubt, and nobody waits for a key." : "None in groups with a leader.");
}

function drawGroups(groups, rate) {
  const standing = (it) => (it == null ? "silent" : typeof it === "string" ? it : Object.keys(it)[0]);
  const replicas = ({ members, standings, leader }) => span("", ...members.map((name, index) => {
    const state = standing(standings[index]);
    const text = state === "sound" ? name : `${name}: ${words(state)}`;
    return span(`node ${name === leader ? "leader" : STANDINGS[state]}`, text);
  }));
  const trouble = ({ leader, in_doubt, standings }) =>
    !leader ? 3 : in_doubt ? 2 : standings.some((it) => it !== "sound") ? 1 : 0;
  drawTable($("#groups"), groups.toSorted((a, b) => trouble(b) - trouble(a)), [
    { name: "Group", show: ({ name, leader }) => leader ? name : span("bad", name, ": no leader") },
    { name: "Replicas", show: replicas },
    { name: "Term", number: (group) => count(group.term) },
    { name: "Lag", number: (group) => count(group.lag) },
    { name: "Work / s", number: (group) => `${count(rate(group.work))} ${WORK[group.kind]}` },
    { name: "Sync p99, ms", number: (group) => ms(group.sync.p99_ms) },
    { name: "Waiting", number: (group) => count(group.waiters) },
    { name: "In doubt", number: (group) => count(group.in_doubt) },
  ]);
}

/** A column has a `name`, and one of `show`, `number` and `bar` to turn a row into its cell. */
function drawTable(table, rows, columns, ifEmpty) {
  const line = (cells) => element("tr", {}, ...cells);
  const selection = getSelection();
  // Someone is copying from it.
  if (!selection.isCollapsed && table.contains(selection.anchorNode)) return;
  if (!rows.length) {
    return table.replaceChildren(line([element("th", {}, ifEmpty)]));
  }
  const kind = (column) => ({ className: column.bar ? "bar" : column.number ? "number" : "" });
  const content = ({ show, number, bar }, row) => {
    if (!bar) return (show ?? number)(row);
    const filled = element("div");
    filled.style.width = `${(100 * bar(row)) / Math.max(...rows.map(bar)) || 0}%`;
    return filled;
  };
  table.replaceChildren(
    line(columns.map((column) => element("th", kind(column), column.name))),
    ...rows.map((row) => line(columns.map((it) => element("td", kind(it), content(it, row))))),
  );
}

function drawChart(holder, first, second) {
  const shape = (tag, attributes, ...children) => {
    const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
    Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
    node.append(...children);
    return node;
  };
  const [left, right, top, bottom] = [52, holder.clientWidth - 2, 8, 130];
  const now = samples.at(-1)?.unix_ms;
  const minutes = now - samples[0]?.unix_ms < 3 * 60_000 ? 3 : CHART_MINUTES;
  const highest = Math.max(2, ...samples.flatMap((it) => [it[first] ?? 0, it[second] ?? 0]));
  const power = 10 ** Math.floor(Math.log10(highest));
  const ceiling = power * [1, 1.2, 1.6, 2, 4, 6, 8, 10].find((step) => step * power >= highest);
  const x = (ago) => right - ((right - left) * ago) / minutes;
  const y = (value) => bottom - ((bottom - top) * value) / ceiling;

  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    shape("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    shape("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, count(value)),
  ]);
  const times = [[minutes, "start"], [(2 * minutes) / 3, "middle"], [minutes / 3, "middle"], [0, "end"]].map(
    ([ago, anchor]) =>
      shape("text", { x: x(ago), y: 147, "text-anchor": anchor }, ago ? `${ago} min ago` : "now"));
  // A line is broken where nothing was measured.
  const curve = (name, series) => {
    const steps = samples.map(({ unix_ms, [name]: value }, index) => {
      const pen = samples[index - 1]?.[name] == null ? "M" : "L";
      return value == null ? "" : `${pen}${x((now - unix_ms) / 60_000)} ${y(value)}h0`;
    });
    return shape("path", { class: series, d: steps.join("") });
  };
  holder.replaceChildren(
    shape("svg", {}, ...grid, ...times, curve(second, "second"), curve(first, "first")));
}

$("#lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUp(event.target.txn.value.trim());
};
$("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value.trim());
  event.target.reset();
  event.target.hidden = true;
};
poll();
