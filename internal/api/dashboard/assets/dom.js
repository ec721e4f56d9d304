// Building blocks. Text is only ever appended as text, so nothing that a host or consumer says can become markup.

export const byId = (id) => document.getElementById(id);

export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const badge = (text, tone) => el('span', `badge ${tone}`, text);

export function bar(fraction) {
  const filled = el('span', '');
  filled.style.width = `${Math.min(fraction, 1) * 100}%`;
  return el('span', 'bar', filled);
}

// explainLink opens the explanation of a DID or host when it is clicked.
export function explainLink(subject) {
  const link = el('button', 'link', subject);
  link.dataset.subject = subject;
  return link;
}

// table fills a container. Each column is [heading, row => content, optional class].
export function table(id, rows, whenEmpty, columns) {
  const cell = (row, [, content, className = '']) => {
    const td = el('td', className, ...[content(row)].flat());
    td.title = td.textContent;
    return td;
  };
  const head = el('tr', '', ...columns.map(([heading, , className = '']) => el('th', className, heading)));
  const body = rows.map((row) => el('tr', '', ...columns.map((column) => cell(row, column))));
  const focused = byId(id).querySelector(':focus')?.dataset.subject;
  byId(id).replaceChildren(rows.length ? el('table', '', el('thead', '', head), el('tbody', '', ...body)) : el('p', 'quiet', whenEmpty));
  if (focused) byId(id).querySelector(`[data-subject="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
}
