// Builds elements. A string child always becomes a text node, so nothing that a user wrote can become markup.

export const byId = id => document.getElementById(id);

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat().filter(child => child !== null));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const quiet = text => html('span', {class: 'quiet'}, text);

/** Each column is [heading, cell of a row, optional class]. */
export function table(rows, columns, ifEmpty) {
  if (rows.length === 0) return html('p', {class: 'quiet'}, ifEmpty);
  const line = (tag, content) =>
    html('tr', {}, columns.map(column => html(tag, {class: column[2] ?? ''}, content(column))));
  return html('table', {},
    html('thead', {}, line('th', ([heading]) => heading)),
    html('tbody', {}, rows.map(row => line('td', ([, cell]) => cell(row)))));
}

/** Leaves unchanged content alone, so that a refresh keeps the reader's selection and tooltip. */
export function show(id, ...nodes) {
  const parent = byId(id);
  nodes.forEach((node, i) => {
    const old = parent.children[i];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  [...parent.children].slice(nodes.length).forEach(old => old.remove());
}
