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

// button carries its purpose as data, which one listener on the document reads.
export function button(text, data, className = 'link') {
  const element = el('button', className, text);
  element.type = 'button';
  Object.assign(element.dataset, data);
  return element;
}

export const explainLink = (subject) => button(subject, { explain: subject });

// A part of the page is not redrawn under a click or a selection. Its newest content waits here.
const waiting = new Map();
let pressed = false;
let release;
const clickTime = 300; // a tap's click comes a moment after the finger has lifted

function drawWaiting() {
  const selection = getSelection();
  for (const [container, children] of waiting) {
    const selected = !selection.isCollapsed && selection.containsNode(container, true);
    container.classList.toggle('paused', selected);
    if (selected || pressed) continue;
    waiting.delete(container);
    const focused = JSON.stringify(container.querySelector(':focus')?.dataset);
    container.replaceChildren(...children);
    if (focused) [...container.querySelectorAll('button')].find((b) => JSON.stringify(b.dataset) === focused)?.focus({ preventScroll: true });
  }
}

export function draw(id, ...children) {
  waiting.set(byId(id), children);
  drawWaiting();
}

function letGo() {
  clearTimeout(release);
  release = setTimeout(() => {
    pressed = false;
    drawWaiting();
  }, clickTime);
}

addEventListener('pointerdown', () => {
  clearTimeout(release);
  pressed = true;
});
for (const ending of ['pointerup', 'pointercancel', 'contextmenu', 'blur']) addEventListener(ending, letGo);
document.addEventListener('selectionchange', drawWaiting);

// table fills a container. Each column is [heading, row => content, optional classes].
export function table(id, rows, whenEmpty, columns) {
  const cell = (row, [, content, className = '']) => {
    const td = el('td', className, ...[content(row)].flat());
    td.title = td.textContent;
    return td;
  };
  const head = el('tr', '', ...columns.map(([heading, , className = '']) => el('th', className, heading)));
  const body = rows.map((row) => el('tr', '', ...columns.map((column) => cell(row, column))));
  draw(id, rows.length ? el('table', '', el('thead', '', head), el('tbody', '', ...body)) : el('p', 'quiet', ...[whenEmpty].flat()));
}
