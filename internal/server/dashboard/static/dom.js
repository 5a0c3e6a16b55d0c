// Builds and updates DOM trees. A string always becomes a text node, never markup.

/** Attributes and children that are false, null or undefined are omitted, and nested arrays of children are flattened. */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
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
