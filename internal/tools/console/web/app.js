import { setCurrency, show } from "./dom.js";
import * as panels from "./panels.js";

const refresh = 500, padding = 36;
const $ = id => document.getElementById(id);

// All that the page knows. The cycle that is pinned is shown in place of the latest.
const page = { state: null, cycles: [], final: 0, pinned: "", selected: null, shortfalls: null, found: null };

async function call(path, fields, method = "GET") {
  const form = new URLSearchParams(fields);
  const response = await fetch(`api/${path}${method === "GET" ? "?" + form : ""}`,
    method === "GET" ? {} : { method, body: form, headers: { "X-Csrf-Token": page.state?.token ?? "" } });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

function complain(text) {
  $("trouble").hidden = !text;
  $("trouble").textContent = text;
}

let drawnHistory;
function render() {
  if (!page.state) return;
  setCurrency(page.state.status.currency);
  page.selected = panels.chosen(page);
  const [half, wide] = ["finality", "timeline"].map(id => $(id).clientWidth - padding);
  for (const id of ["account", "verdict", "groups", "shortfalls", "exposure", "governance", "found"]) show(id, panels[id](page));
  show("timeline", panels.story(page, wide));

  // These have something for each of 288 cycles, and most turns change none.
  const history = JSON.stringify([half, page.final, page.selected?.cycle, page.cycles.map(c => c.attempts.length + c.settled)]);
  if (history !== drawnHistory) {
    drawnHistory = history;
    show("finality", panels.finality(page, half));
    show("share", panels.share(page, half));
    show("cycles", panels.list(page));
  }
  document.title = `${page.state.status.state} · Korvane`;
  loadShortfalls();
}

let wantedShortfalls;
async function loadShortfalls() {
  const cycle = (page.selected?.final ? page.selected : page.cycles.findLast(c => c.final))?.cycle;
  if (!cycle || cycle === wantedShortfalls) return;
  wantedShortfalls = cycle;
  const answer = await call("shortfalls", { cycle }).catch(error => ({ error: error.message }));
  if (cycle !== wantedShortfalls) return;
  page.shortfalls = { ...answer, cycle };
  show("shortfalls", panels.shortfalls(page));
  if (answer.error) wantedShortfalls = undefined;
}

function take(state) {
  if (!page.state) {
    const { buyer, seller, trade, date } = $("search").elements, example = state.example;
    date.value = example ? String(example.TradeDate).replace(/(....)(..)/, "$1-$2-") : state.status.at.slice(0, 10);
    if (example) [buyer.value, seller.value, trade.value] = [example.Buyer, example.Seller, example.TradeID];
  }
  const kept = page.cycles.filter(c => c.cycle >= state.first && c.cycle <= Math.min(page.final, state.final));
  Object.assign(page, { state, final: state.final, cycles: [...kept, ...state.timelines] });
}

// A tab that is hidden asks nothing, and one that is logged out waits for the form.
async function follow() {
  try {
    if (!document.hidden || !page.state) {
      take(await call("state", { after: page.final }));
      $("login").hidden = true;
      document.querySelector("main").hidden = false;
      complain("");
      render();
    }
  } catch (error) {
    if (error.status === 401) {
      if (page.state) location.reload();
      $("login").hidden = false;
      return;
    }
    complain(`The console does not answer, so what is shown is old. (${error.message})`);
  }
  setTimeout(follow, refresh);
}

function onSubmit(id, act) {
  $(id).addEventListener("submit", event => {
    event.preventDefault();
    act(new FormData(event.target));
  });
}

onSubmit("login", form => call("login", form, "POST").then(() => {
  $("login").reset();
  follow();
}, error => $("login-error").textContent = error.message));

onSubmit("search", async form => {
  page.found = await call("obligation", form).catch(error => ({ error: error.message }));
  render();
});

document.addEventListener("click", event => {
  const data = event.target.closest("[data-cycle], [data-action], [data-logout]")?.dataset ?? {};
  if ("cycle" in data) {
    page.pinned = data.cycle;
    render();
  } else if ("action" in data) {
    call("control", { node: data.node, action: data.action }, "POST").catch(error => alert(error.message));
  } else if ("logout" in data) {
    call("logout", {}, "POST").finally(() => location.reload());
  }
});

addEventListener("resize", render);
follow();
