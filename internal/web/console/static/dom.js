// Pages describe themselves afresh whenever data comes, and show() changes only
// what differs, so that focus, scrolling and selections stay where they were.
// Text always becomes a text node: nothing here parses markup.

const handlers = ['onclick', 'onchange', 'onsubmit'];

export const h = (name, ...parts) => build(tag => document.createElement(tag), name, parts);
export const svg = (name, ...parts) => build(tag => document.createElementNS('http://www.w3.org/2000/svg', tag), name, parts);

// A name is "tag.class.class". The first part may be an object of attributes.
function build(create, name, parts) {
  const [tag, ...classes] = name.split('.');
  const element = create(tag);
  const attributes = parts[0]?.constructor === Object ? parts.shift() : {};
  for (const [key, value] of Object.entries(attributes)) {
    if (value === false || value == null) continue;
    if (key === 'class') classes.push(value);
    else if (key === 'style') for (const property in value) element.style.setProperty(property, value[property]);
    else if (handlers.includes(key)) element[key] = value;
    else element.setAttribute(key, value === true ? '' : value);
  }
  if (classes.length) element.setAttribute('class', classes.join(' '));
  element.append(...nodes(parts));
  return element;
}

const nodes = parts => parts.flat(Infinity).filter(part => part !== false && part != null && part !== '')
  .map(part => part instanceof Node ? part : new Text(part));

// A child with a data-key is only ever matched with its namesake. Otherwise a
// list that moves could put another order under the focus, just before Enter.
export function show(parent, ...parts) {
  const fresh = nodes(parts);
  const old = new Map(identities([...parent.childNodes]));
  const pairs = identities(fresh).map(([identity, node]) => {
    const kept = old.get(identity);
    old.delete(identity);
    return [kept, node];
  });
  for (const gone of old.values()) gone.remove();
  let next = parent.firstChild;
  for (const [kept, node] of pairs) {
    if (kept) update(kept, node);
    if (kept && kept === next) next = next.nextSibling;
    else parent.insertBefore(kept ?? node, next);
  }
}

function identities(list) {
  const counts = new Map();
  return list.map(node => {
    const kind = `${node.nodeName} ${node.dataset?.key}`;
    counts.set(kind, (counts.get(kind) ?? 0) + 1);
    return [`${kind} ${counts.get(kind)}`, node];
  });
}

function update(kept, node) {
  if (kept.nodeType === Node.TEXT_NODE) {
    if (kept.data !== node.data) kept.data = node.data;
    return;
  }
  for (const name of kept.getAttributeNames()) if (!node.hasAttribute(name)) kept.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    if (kept.getAttribute(name) === value) continue;
    if (name === 'style') kept.style.cssText = value; // the policy forbids setting it as an attribute
    else kept.setAttribute(name, value);
  }
  for (const handler of handlers) if (kept[handler] !== node[handler]) kept[handler] = node[handler];
  show(kept, [...node.childNodes]);
}

// A heading that starts with # is over a column of numbers.
export function table(headings, rows, empty) {
  const heading = text => text.startsWith('#') ? h('th.number', text.slice(1)) : h('th', text);
  return h('table', h('thead', h('tr', headings.map(heading))),
    h('tbody', rows.length ? rows : h('tr', h('td.empty', { colspan: headings.length }, empty))));
}

export const panel = (name, title, body, ...tools) => h(`section.panel.${name}`, h('header', h('h2', title), tools), body);
export const legend = (attributes, keys) => h('div.legend', attributes, Object.entries(keys).map(([kind, text]) => h('span', h('i', { class: kind }), text)));
export const fact = (name, ...value) => [h('dt', name), h('dd', value)];
export const field = (label, control, kind) => h('label', { class: kind }, h('span', label), control);
export const numberField = (label, name, attributes) => field(label, h('input', { name, type: 'number', ...attributes }));

// The input has no zone of its own, so it is read as mission time, which is UTC.
export const timeField = (label, name, kind) => field(label, h('input', { name, type: 'datetime-local', max: '2999-12-31T23:59' }), kind);
export const timeOf = ({ value }) => value ? `${value}:00Z` : undefined;

// Options are [value, text]. If the chosen one goes, the browser takes the first, so a list that can shrink needs an empty one there.
export const select = (attributes, options, chosen) =>
  h('select', attributes, options.map(([value, text]) => h('option', { value, 'data-key': value, selected: `${value}` === `${chosen}` }, text)));

export const form = (name, submit, ...parts) => h(`form.${name}`, {
  onsubmit(event) {
    event.preventDefault();
    submit(Object.fromEntries(new FormData(event.currentTarget)));
  },
}, parts);

// keep puts values with the page's entry in the browser's history, where Back finds them. Unlike its address, they go into no bookmark.
export const keep = values => history.replaceState({ ...history.state, ...values }, '');

// keepForm fills a form in as it was left, and keeps what is typed from now on.
export function keepForm(element) {
  for (const [name, value] of history.state?.form ?? []) {
    element.elements[name].value = value;
    element.elements[name].dispatchEvent(new Event('change', { bubbles: true }));
  }
  for (const type of ['input', 'change']) element.addEventListener(type, () => element.isConnected && keep({ form: [...new FormData(element)] }));
}
