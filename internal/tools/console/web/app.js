import { ask, onSubmit, setCurrency, show } from "./dom.js";
import * as panels from "./panels.js";

const refresh = 500, padding = 36;
// In milliseconds: how long the console may be silent before the page says so, how long a call may take, and how often a question is asked again.
const maxSilence = 6000, maxCall = 20_000, askAgain = 2000;
const $ = id => document.getElementById(id);

const cycleInAddress = () => location.hash.match(/^#cycle=0*(\d+)$/)?.[1] ?? "";

// All that the page knows. The cycle that is pinned is shown in place of the latest.
const page = { state: null, silent: false, cycles: [], final: 0, pinned: cycleInAddress(),
  listed: null, resting: false, fetched: null, selected: null, shortfalls: null, found: null };

function call(path, fields, method = "GET") {
  const form = new URLSearchParams(fields);
  return ask("The console", `api/${path}${method === "GET" ? "?" + form : ""}`, {
    patience: maxCall,
    ...method !== "GET" && { method, body: form, headers: { "X-Csrf-Token": page.state?.token ?? "" } },
  });
}

function warn(id, text) {
  $(id).hidden = !text;
  $(id).textContent = text;
}

function fallSilent(why) {
  page.silent = true;
  warn("trouble", `The console does not answer, so what is shown is old. (${why})`);
  render();
}

// question returns a function that keeps page[field] the answer to the fields that it was last given, or null while there is none.
// It asks again until an answer comes that will not change.
function question(path, field, isLasting) {
  let wanted, timer;
  async function put(query) {
    const answer = await call(path, query.fields).catch(error => ({ error: error.message }));
    if (query !== wanted) return;
    page[field] = { ...answer, asked: query.fields };
    if (answer.error || !isLasting(answer)) wait(query);
    render();
  }
  const wait = query => timer = setTimeout(() => document.hidden ? wait(query) : put(query), askAgain);
  return (fields, afresh) => {
    if (!afresh && JSON.stringify(fields) === JSON.stringify(wanted?.fields)) return;
    clearTimeout(timer);
    wanted = fields && { fields };
    page[field] = null;
    if (wanted) put(wanted);
  };
}

const askTimeline = question("timeline", "fetched", timeline => timeline.final);
const askShortfalls = question("shortfalls", "shortfalls", () => true);
const askObligation = question("obligation", "found", found => panels.hasEnded(found.status));

let drawnHistory;
function render() {
  if (!page.state) return;
  setCurrency(page.state.status.currency);
  askTimeline(page.pinned && !page.cycles.some(c => c.cycle === page.pinned) ? { cycle: page.pinned } : undefined);
  page.selected = panels.chosen(page);
  const cycle = panels.shortCycle(page);
  askShortfalls(cycle && { cycle });
  const [half, wide] = ["finality", "timeline"].map(id => $(id).clientWidth - padding);
  for (const id of ["account", "verdict", "groups", "unfunded", "shortfalls", "exposure", "governance", "found"]) show(id, panels[id](page));
  show("timeline", panels.story(page, wide));

  // The list must not move under the pointer or the keyboard's focus.
  page.resting = !!page.listed && $("cycles").matches(":hover, :has(:focus-visible)");
  if (!page.resting) page.listed = page.cycles;

  // These have something for each of 288 cycles, and most turns change none.
  const history = JSON.stringify([half, page.resting, page.state.status.council?.current, page.final, page.selected?.cycle, page.cycles.map(c => c.attempts.length + c.settled)]);
  if (history !== drawnHistory) {
    drawnHistory = history;
    show("finality", panels.finality(page, half));
    show("share", panels.share(page, half));
    show("cycles", panels.list(page));
  }
  document.title = `${page.silent ? "not known" : page.state.status.state} · Korvane`;
}

function take(state) {
  if (!page.state) {
    const { buyer, seller, trade, date } = $("search").elements, example = state.example;
    date.value = example ? String(example.TradeDate).replace(/(....)(..)/, "$1-$2-") : state.status.at.slice(0, 10);
    if (example) [buyer.value, seller.value, trade.value] = [example.Buyer, example.Seller, example.TradeID];
  }
  const firstNew = Number(state.timelines[0]?.cycle ?? Infinity);
  const kept = page.cycles.filter(c => c.cycle >= state.first && c.cycle <= Math.min(page.final, state.final) && c.cycle < firstNew);
  Object.assign(page, { state, silent: false, final: state.final, cycles: [...kept, ...state.timelines] });
}

// A tab that is hidden asks nothing, and one that is logged out waits for the form.
let nextTurn;
async function follow() {
  const watchdog = setTimeout(fallSilent, maxSilence, `It has been silent for over ${maxSilence / 1000} s.`);
  try {
    if (!document.hidden || !page.state) {
      take(await call("state", { after: page.final }));
      $("login").hidden = true;
      document.querySelector("main").hidden = false;
      warn("trouble", "");
      render();
    }
  } catch (error) {
    if (error.status === 401) {
      if (page.state) location.reload();
      $("login").hidden = false;
      return;
    }
    fallSilent(error.message);
  } finally {
    clearTimeout(watchdog);
  }
  clearTimeout(nextTurn);
  nextTurn = setTimeout(follow, refresh);
}

// The form stays busy until the page has taken its place.
onSubmit("login", form => call("login", form, "POST").then(() => {
  $("login").reset();
  return follow();
}, error => $("login-error").textContent = error.message));

function pin(cycle) {
  page.pinned = cycle;
  history.replaceState(null, "", cycle ? `#cycle=${cycle}` : location.pathname);
  render();
}

onSubmit("open-cycle", form => pin(String(BigInt(form.get("cycle")))));

onSubmit("search", form => {
  askObligation(Object.fromEntries(form), true);
  render();
});

// An answer must not stay under an identity that it is not about.
$("search").addEventListener("input", () => {
  askObligation();
  render();
});

addEventListener("hashchange", () => {
  page.pinned = cycleInAddress();
  render();
});

document.addEventListener("click", event => {
  const data = event.target.closest("[data-cycle], [data-action], [data-logout]")?.dataset ?? {};
  if ("cycle" in data) {
    pin(data.cycle);
  } else if ("action" in data) {
    call("control", { node: data.node, action: data.action }, "POST").catch(error => alert(error.message));
  } else if ("logout" in data) {
    call("logout", {}, "POST").then(() => location.reload(),
      error => error.status === 401 ? location.reload() : warn("failure", `Logging out failed, so you may still be logged in. Try again. (${error.message})`));
  }
});

addEventListener("resize", render);
follow();
