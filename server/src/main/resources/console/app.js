// Chooses the page by the address, and draws it whenever something changes.

import { token } from "./api.js";
import { h, show } from "./dom.js";
import { feedPage } from "./feed.js";
import { clock } from "./format.js";
import { judge } from "./judge.js";
import { nodesPage } from "./nodes.js";
import { overview, verdict } from "./overview.js";
import { streamPage } from "./stream.js";
import { streamLink, streamsPage } from "./streams.js";
import { isLocked, known, refresh, watch } from "./watch.js";

const TABS = [
  ["Overview", ""],
  ["Nodes", "nodes"],
  ["Streams", "streams"],
  ["Feed", "feed"],
];
const main = document.querySelector("main");

/** Has `draw(known)`, and perhaps `start()` and `stop()`. */
let page;
let tab;

function open() {
  page?.stop?.();
  const [section = "", subject = "", id] = location.hash.split("/").slice(1).map(decode);
  tab = section === "stream" ? "streams" : TABS.some(([, path]) => path === section) ? section : "";
  if (section === "stream") page = streamPage(subject);
  else if (section === "streams") page = streamsPage(subject || "syncing", id);
  else if (section === "nodes") page = nodesPage(subject);
  else if (section === "feed") page = feedPage();
  else page = { draw: overview };
  main.replaceChildren();
  page.start?.();
  draw();
}

function decode(segment) {
  try {
    return decodeURIComponent(segment);
  } catch {
    return segment;
  }
}

function draw() {
  const locked = isLocked();
  const answered = !locked && (known.cluster || known.failure);
  const judgement = answered ? judge(known) : null;
  document.title = judgement ? `${judgement.answer} · Streamlift` : "Streamlift";
  show(
    document.querySelector("nav"),
    TABS.map(([label, path]) => h("a", { href: `#/${path}`, "aria-current": path === tab && "page" }, label)),
  );
  show(document.querySelector("#link"), [
    judgement &&
      h(
        `a.pulse.${judgement.level}`,
        { href: "#/", title: judgement.answer },
        known.failure ? "Out of touch" : `As of ${clock(known.recent.time, true)}`,
      ),
    !locked && token.get() && h("button", { onclick: signOut }, "Sign out"),
  ]);
  if (locked) show(main, [signIn()]);
  else if (!answered) show(main, [h("p.empty", "Asking the cluster…")]);
  else {
    show(main, [
      (tab === "" || known.failure) && verdict(known),
      known.cluster && h(known.failure ? "div.stack.stale" : "div.stack", page.draw(known)),
    ]);
  }
}

function signIn() {
  async function onsubmit(event) {
    event.preventDefault();
    token.set(new FormData(event.target).get("token").trim());
    await refresh();
    if (!isLocked()) open();
  }
  return h(
    "form.card.sign-in",
    { onsubmit },
    h("h1", "This cluster asks for an operator's token"),
    h(
      "p",
      "It is kept in this tab until you close it. An administrator makes one with ",
      h("code", "streamlift token create NAME --operate ''"),
      ".",
    ),
    h("input", {
      name: "token",
      type: "password",
      "aria-label": "Token",
      required: true,
      pattern: "\\s*[!-~]+\\s*",
      autocomplete: "off",
    }),
    token.get() && h("p.problem", { role: "alert" }, `The node says: ${known.failure.message}.`),
    h("button.primary", "Sign in"),
  );
}

function signOut() {
  token.forget();
  location.reload();
}

document.querySelector("#find").onsubmit = (event) => {
  event.preventDefault();
  location.hash = streamLink(event.target.stream.value);
  event.target.reset();
};
// A page that stopped being drawn would go on showing its last verdict.
for (const kind of ["error", "unhandledrejection"]) {
  addEventListener(kind, (event) =>
    show(main, [h("p.problem", `The console met a bug; please report it: ${event.reason ?? event.message}`)]),
  );
}
addEventListener("hashchange", open);
watch(draw);
open();
