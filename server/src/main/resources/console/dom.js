// Builds and updates the page. Text only ever becomes a text node, so nothing that a stream holds can be markup.

const SVG_TAGS = new Set(["svg", "path", "rect", "line"]);
const HANDLERS = ["onclick", "oninput", "onsubmit", "onpointermove", "onpointerleave"];

/** An element. `what` is a tag and its classes, as in "p.note". Children that are false or absent are left out. */
export function h(what, ...rest) {
  const [tag, ...classes] = what.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  if (classes.length > 0) element.setAttribute("class", classes.join(" "));
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (HANDLERS.includes(name)) element[name] = value;
    else if (isShown(value)) setAttribute(element, name, value);
  }
  element.append(...rest.flat(Infinity).filter(isShown));
  return element;
}

/** Makes `parent` hold `children`, changing only what differs, so that focus and selected text outlast a refresh. */
export function show(parent, children) {
  const wanted = children.flat(Infinity).filter(isShown);
  wanted.forEach((next, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(next);
    else if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (old.nodeType !== Node.TEXT_NODE) update(old, next);
    else if (old.data !== next.data) old.data = next.data;
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

export function card(title, aside, ...body) {
  return h("section.card", h("div.heading", h("h2", title), aside), body);
}

/** A heading that begins with ">" marks a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, column, content) => h(headings[column].startsWith(">") ? `${tag}.number` : tag, content);
  return h(
    "div.scroll",
    h(
      "table",
      h(
        "thead",
        h(
          "tr",
          headings.map((heading, column) => cell("th", column, heading.replace(">", ""))),
        ),
      ),
      h(
        "tbody",
        rows.map((row) =>
          h(
            "tr",
            row.map((content, column) => cell("td", column, content)),
          ),
        ),
      ),
    ),
  );
}

export function figure(label, value, note) {
  return h("div.figure", h("span.label", label), h("strong", value), h("span.note", note));
}

/** The level is "good", "busy", "warn", "bad" or "plain". */
export function badge(level, text) {
  return h(`span.badge.${level}`, text);
}

/** Shows a dialog. Resolves to what its form holds, or to null if it is dismissed. */
export function ask({ title, body, yes, no }) {
  const dialog = document.querySelector("dialog");
  const form = h(
    "form",
    { method: "dialog" },
    h("h2", title),
    body,
    h(
      "div.buttons",
      h("button", { type: "button", onclick: () => dialog.close("") }, no),
      h("button.danger", { value: "yes" }, yes),
    ),
  );
  dialog.replaceChildren(form);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue ? new FormData(form) : null)));
}

function isShown(value) {
  return value !== false && value !== null && value !== undefined;
}

function update(old, next) {
  for (const { name } of [...old.attributes]) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) if (old.getAttribute(name) !== value) setAttribute(old, name, value);
  for (const name of HANDLERS) old[name] = next[name];
  show(old, [...next.childNodes]);
}

function setAttribute(element, name, value) {
  // The content policy forbids the style attribute, but not the object behind it.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}
