// Elements are only ever built here, from text, so nothing that a member has named can become markup.

const drawn = new Set(["svg", "g", "rect", "line", "text", "circle", "title"]);

// h("td.number", {title: "x"}, "text", child) makes an element. The attributes may be left out.
export function h(name, ...parts) {
  const [tag, ...classes] = name.split(".").filter(Boolean);
  const element = drawn.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  element.classList.add(...classes);
  for (const part of parts.flat(Infinity)) {
    if (part?.constructor === Object) {
      for (const [key, value] of Object.entries(part)) element.setAttribute(key, value);
    } else if (part || part === 0) {
      element.append(part);
    }
  }
  return element;
}

// show changes only what differs, so that news does not disturb a click, the focus or a scroll.
export function show(id, ...children) {
  patch(document.getElementById(id), h("div", children));
}

function patch(old, fresh) {
  const wanted = [...fresh.childNodes];
  wanted.forEach((node, i) => {
    const there = old.childNodes[i];
    if (!there) old.append(node);
    else if (there.nodeName !== node.nodeName) there.replaceWith(node);
    else if (there.isEqualNode(node)) return;
    else if (node.nodeType === Node.TEXT_NODE) there.data = node.data;
    else {
      for (const name of there.getAttributeNames()) if (!node.hasAttribute(name)) there.removeAttribute(name);
      for (const { name, value } of node.attributes) if (there.getAttribute(name) !== value) there.setAttribute(name, value);
      patch(there, node);
    }
  });
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
}

// onSubmit has a form do one thing at a time, so that a double click does it once.
export function onSubmit(id, act) {
  let busy = false;
  document.getElementById(id).addEventListener("submit", async event => {
    event.preventDefault();
    if (busy) return;
    busy = true;
    try {
      await act(new FormData(event.target));
    } finally {
      busy = false;
    }
  });
}

// ask fetches an answer in JSON from the page's own server, whose name it is given. An error has words for a person, and the answer's HTTP status if there was one.
export async function ask(server, path, { patience, ...options }) {
  let response, answer;
  try {
    response = await fetch(path, { ...options, signal: AbortSignal.timeout(patience) });
    answer = await response.json();
  } catch (error) {
    throw Object.assign(new Error(error.name === "TimeoutError" ? `${server} did not answer within ${patience / 1000} s.`
      : !response ? `${server} cannot be reached.` : response.ok ? `${server} broke off its answer.` : `${server}, or a proxy before it, answered with HTTP status ${response.status}.`),
    { status: response?.ok ? undefined : response?.status });
  }
  if (!response.ok) throw Object.assign(new Error(answer.message ?? answer.error), { status: response.status });
  return answer;
}

// A word of so many characters may be broken, so that a reference or an id leaves room for the other columns.
const longWord = /\S{21}/;

// A column whose heading starts with # holds numbers. A row is its cells, after any attributes.
export function table(headings, rows) {
  const names = headings.map(text => text.replace("#", ""));
  const cell = (tag, i, content) => {
    const element = h(tag, { "data-heading": names[i] }, content);
    if (headings[i].startsWith("#")) element.classList.add("number");
    else if (longWord.test(element.textContent)) element.classList.add("long");
    return element;
  };
  return h("div.scroll", h("table",
    h("thead", h("tr", names.map((name, i) => cell("th", i, name)))),
    h("tbody", rows.map(row => {
      const attributes = row.length > headings.length ? row[0] : {};
      return h("tr", attributes, row.slice(-headings.length).map((content, i) => cell("td", i, content)));
    }))));
}

// Amounts come as text, for they can be too large for a JavaScript number.
const grouped = new Intl.NumberFormat("en-US");
export const count = n => grouped.format(BigInt(n));
let minorDigits = 0, currencyCode = "";
export const setCurrency = currency => ({ minor_digits: minorDigits, code: currencyCode } = currency);
export function amount(n, asset) {
  if (asset !== "CASH") return count(n);
  if (minorDigits === 0) return `${count(n)} ${currencyCode}`;
  const unit = 10n ** BigInt(minorDigits);
  return `${count(BigInt(n) / unit)}.${String(BigInt(n) % unit).padStart(minorDigits, "0")} ${currencyCode}`;
}
export const hex = base64 => [...atob(base64)].map(c => c.charCodeAt(0).toString(16).padStart(2, "0")).join("");
export const day = ms => new Date(ms).toISOString().slice(0, 10);
export const clock = ms => new Date(ms).toISOString().slice(11, 19);
export const percent = share => share === 1 ? "100%" : `${(Math.floor(share * 1000) / 10).toFixed(1)}%`;

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120_000) return `${+(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return `${Math.round(ms / 60_000)} min`;
}
