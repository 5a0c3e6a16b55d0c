// Builds and updates DOM trees. A string always becomes a text node, never markup.

/** Attributes and children that are false, null or undefined are omitted, and nested arrays of children are flattened. */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Returns a table whose first column names each row. It is hidden without rows. */
export function createTable(className, columns, rows) {
  const createCell = (cell, index) => createElement("td", index === 0 ? { class: "name" } : { "data-label": columns[index] }, cell);
  return createElement("div", { class: `tasks ${className}`, hidden: rows.length === 0 && "" }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, columns.map((name) => createElement("th", {}, name)))),
    rows.map((cells) => createElement("tbody", {}, createElement("tr", {}, cells.map(createCell))))));
}

/** Changes only what differs, so that a refresh keeps the focus, the selection, tooltips and scroll positions. */
export function updateContent(container, ...children) {
  patchChildren(container, createElement("div", {}, children));
}

const isPresent = (value) => (value ?? false) !== false;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

function patchChildren(target, source) {
  const oldNodes = [...target.childNodes];
  const newNodes = [...source.childNodes];
  newNodes.forEach((node, index) => (oldNodes[index] ? patchNode(oldNodes[index], node) : target.append(node)));
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
}

function patchNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (target.nodeName !== source.nodeName || target instanceof Text) return target.replaceWith(source);
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  patchChildren(target, source);
}
