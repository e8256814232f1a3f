// Builds elements. Strings enter the page only as text nodes and attribute values, never as markup.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const createBadge = (state) => createElement("span", {class: `badge ${state}`}, state);

// updateText() and updateChildren() keep unchanged nodes, and so the user's selection and focus.
export function updateText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

export function updateChildren(parent, children) {
  const oldChildren = [...parent.children];
  children.forEach((child, index) => {
    if (index >= oldChildren.length) {
      parent.append(child);
    } else if (!child.isEqualNode(oldChildren[index])) {
      oldChildren[index].replaceWith(child);
    }
  });
  oldChildren.slice(children.length).forEach((child) => child.remove());
}

export function renderList(id, texts) {
  updateChildren(getElement(id), texts.map((text) => createElement("li", {}, text)));
}

export function renderDefinitions(id, definitions, getClass = () => "") {
  updateChildren(getElement(id), Object.entries(definitions).flatMap(([term, value]) =>
    [createElement("dt", {}, term), createElement("dd", {class: getClass(value)}, value)]));
}

// `getContent(item)` returns the contents of a cell: a string, a node, or an array of them.
export const defineTextColumn = (label, getContent) => ({label, getContent, type: "text"});
export const defineNumberColumn = (label, getContent) => ({label, getContent, type: "number"});

const PRESSED_BUTTON_POLL_MS = 30;
const deferredRenderTimers = new WeakMap();  // By table.

export function renderTable(table, columns, items) {
  clearTimeout(deferredRenderTimers.get(table));
  // Replacing or moving a pressed button would lose its click. It stays active briefly after a tap.
  if (table.querySelector("button:active")) {
    deferredRenderTimers.set(
        table, setTimeout(renderTable, PRESSED_BUTTON_POLL_MS, table, columns, items));
    return;
  }
  const header = columns.map(({label, type}) => createElement("th", {class: type}, label));
  const rows = items.map((item) => columns.map(({label, type, getContent}) =>
    createElement("td", {class: type, "data-label": label}, ...[getContent(item)].flat())));
  updateChildren(table, (items.length ? [header, ...rows] : []).map(
      (cells) => createElement("tr", {}, ...cells)));
}

// Calls `handler` with the attribute data-name of a clicked descendant of the element `id`.
export function addNameClickHandler(id, handler) {
  getElement(id).addEventListener(
      "click", ({target}) => target.dataset.name && handler(target.dataset.name));
}
