// The searches and filters live in the URL, so that a reload or a link keeps them.

import { byId } from './dom.js';

const fields = [...document.querySelectorAll('[data-filter]')];

export const filter = (name) => byId(name).value;

function store() {
  const chosen = fields.filter((field) => field.value !== field.dataset.filter).map((field) => [field.id, field.value]);
  history.replaceState(null, '', `?${new URLSearchParams(chosen)}`);
}

export function setFilters(values) {
  for (const [name, value] of Object.entries(values)) {
    byId(name).value = value;
    byId(name).dispatchEvent(new Event('input'));
  }
}

export function onFilter(names, changed) {
  for (const name of names) byId(name).addEventListener('input', changed);
}

const given = new URLSearchParams(location.search);
for (const field of fields) {
  field.value = given.get(field.id) ?? field.dataset.filter;
  if (field.selectedIndex < 0) field.value = field.dataset.filter;
  field.addEventListener('input', store);
}
