// Waves: those under way, with their controls, and those that have ended.

import { post } from "./api.js";
import { ask, badge, card, h, table } from "./dom.js";
import { bytes, count, date, duration, percent, some, untrusted } from "./format.js";
import { isActive, paceOf, shareDone } from "./pace.js";
import { redraw, refresh } from "./watch.js";

const LEVELS = { running: "busy", paused: "warn", cancelled: "plain", done: "good" };
const ENDED_SHOWN = 5;

/** By wave: `{busy}` while a button's request is out, and `{problem}` if it failed. */
const orders = new Map();

export function activeWave(wave, recent) {
  const { rate, secondsLeft } = paceOf(wave, recent);
  const order = orders.get(wave.id) ?? {};
  const button = (label, onclick) => h("button", { onclick, disabled: order.busy }, label);
  const facts = [
    [
      percent(shareDone(wave)),
      `${count(wave.upgraded)} of ${count(wave.selected)}${wave.counted ? "" : ", still counting"}`,
    ],
    typeof wave.share_at_goal === "number" && [percent(wave.share_at_goal), "of its appends are at the goal"],
    rate !== null && [count(rate), "streams/s"],
    secondsLeft !== null && [duration(secondsLeft), "left"],
    [duration(Math.max(0, recent.time - Date.parse(wave.started)) / 1000), "since it began"],
  ];
  return h(
    "div.wave",
    { "data-wave": wave.id },
    h(
      "div.heading",
      h("h3", `Wave ${wave.id}`, h("span.goal", goalOf(wave)), badge(LEVELS[wave.state], wave.state)),
      h(
        "div.buttons",
        h("a", { href: `#/streams/wave/${wave.id}` }, "What is left"),
        wave.state === "paused"
          ? button("Resume", () => command(wave, "resume"))
          : button("Pause", () => command(wave, "pause")),
        button("Cancel…", () => cancel(wave)),
      ),
    ),
    h(
      `div.bar.${wave.state}`,
      { role: "progressbar", "aria-valuenow": Math.floor(100 * shareDone(wave)) },
      h("i", { style: `width:${100 * shareDone(wave)}%` }),
    ),
    h(
      "div.facts",
      facts.map((fact) => fact && h("span", h("strong", fact[0]), ` ${fact[1]}`)),
    ),
    order.problem && h("p.problem", { role: "alert" }, order.problem),
  );
}

export function endedWaves(waves) {
  const ended = waves.filter((wave) => !isActive(wave)).reverse();
  const rows = ended
    .slice(0, ENDED_SHOWN)
    .map((wave) => [
      `Wave ${wave.id}`,
      h("span.prose", goalOf(wave)),
      badge(LEVELS[wave.state], wave.state),
      `${count(wave.upgraded)} of ${count(wave.selected)}${wave.lost > 0 ? `, ${count(wave.lost)} lost` : ""}`,
      duration((Date.parse(wave.ended) - Date.parse(wave.started)) / 1000),
      date(wave.ended),
    ]);
  return (
    rows.length > 0 &&
    card(
      "Earlier waves",
      ended.length > rows.length && h("span.note", `The last ${rows.length} of ${count(ended.length)}`),
      table(["", "Goal", "", ">Streams", ">Took", ">Ended"], rows),
    )
  );
}

function goalOf(wave) {
  const streams = wave.selection.replace(/^(all$|(?=on ))/, "every stream ").trim();
  const goal = wave.kind === "upgrade" ? `${streams} to factor ${wave.factor}` : `${wave.kind} ${streams}`;
  const onto = wave.onto.length > 0 ? `, onto ${some(wave.onto)}` : "";
  return (
    untrusted(goal) +
    onto +
    (wave.cap_bytes_per_second > 0 ? `, at most ${bytes(wave.cap_bytes_per_second)}/s a node` : "")
  );
}

async function cancel(wave) {
  const body = h(
    "p",
    "Each stream stays as far as it has come, and no event is lost. A cancelled wave cannot be resumed, but a new one takes up what is left.",
  );
  if (await ask({ title: `Cancel wave ${wave.id}?`, body, yes: "Cancel the wave", no: "Keep it" }))
    await command(wave, "cancel");
}

async function command(wave, verb) {
  orders.set(wave.id, { busy: true });
  redraw();
  const outcome = await post(`waves/${wave.id}/${verb}`).then(
    () => ({}),
    (failure) => ({ problem: `The order to ${verb} was not confirmed: ${failure.message}.` }),
  );
  orders.set(wave.id, outcome);
  await refresh();
}
