// The explanation of an account or host, and the form of an action.

import { actions } from './actions.js';
import { get, giveReason } from './api.js';
import { badge, button, byId, el } from './dom.js';

// show starts at the top, wherever the focus has gone.
function show(dialog, focus) {
  if (!dialog.open) dialog.showModal();
  focus.focus({ preventScroll: true });
  dialog.scrollTop = 0;
}

function actionsFor({ subject, facts }) {
  const fact = (wanted) => facts.find(({ name }) => name === wanted)?.value;
  const status = fact('Status');
  if (subject.startsWith('did:')) return [fact('Taken down') ? 'restore' : 'takeDown', 'redact'];
  if (!status) return ['addHost', 'banHost'];
  if (status === 'banned') return ['unbanHost', 'restoreHost', 'takeDownHost', 'redactHost'];
  return [...(fact('Taken down') ? ['restoreHost'] : []), 'limit', 'banHost', 'removeHost', 'dropBacklog', 'takeDownHost', 'redactHost'];
}

function describe(explanation) {
  const { subject, flowing, delayed, state, next, facts } = explanation;
  return [
    el('h2', '', subject, flowing ? badge('coming through', 'good') : delayed ? badge('delayed', 'warn') : badge('not coming through', 'bad')),
    el('p', '', state),
    el('p', '', el('strong', '', 'Next: '), next),
    el('dl', '', ...facts.flatMap(({ name, value }) => [el('dt', '', name), el('dd', '', value)])),
    el('div', 'buttons', ...actionsFor(explanation).map((action) => button(actions[action].title, { action, subject }, actions[action].final ? 'plain bad' : 'plain'))),
  ];
}

// Only the newest question is answered, and none once an action's form is open: its buttons act on what they show.
let asked = 0;
byId('explanation').addEventListener('cancel', () => asked++);
byId('explanation').addEventListener('submit', () => asked++);

export async function explain(subject) {
  const turn = ++asked;
  const failure = (text) => [el('p', 'bad', text)];
  const parts = subject.trim() ? await get('explain', { subject }).then(describe, (error) => failure(error.message)) : failure('Type a DID, a handle or the name of a host first.');
  if (turn !== asked) return;
  byId('explanation-body').replaceChildren(...parts);
  show(byId('explanation'), byId('explanation-body'));
}

function field(name, label, value) {
  const input = Object.assign(el('input', ''), { name, value: value ?? '', readOnly: Boolean(value), autocomplete: 'off', autocapitalize: 'off', spellcheck: false });
  return el('label', '', label, input);
}

function check(action, { subject, again }) {
  if (!subject) throw new Error(`Fill in “${action.subject}”.`);
  if (action.final && again !== subject) throw new Error(`Type ${subject} again to confirm.`);
}

// ask opens an action's form. Given holds the values that the clicked button knows.
export function ask(given, done) {
  asked++;
  const [action, dialog, form, submit] = [actions[given.action], byId('action'), byId('action-form'), byId('action-submit')];
  const say = (text, className) => Object.assign(byId('action-outcome'), { textContent: text, className });
  const setBusy = (busy) => {
    for (const element of form.querySelectorAll('button')) element.disabled = busy;
    dialog.setAttribute('closedby', busy ? 'none' : 'closerequest');
  };
  const present = Object.assign(el('p', 'quiet'), { id: 'action-present' });
  byId('action-body').replaceChildren(
    el('h2', '', action.title),
    el('p', '', action.effect, given.which ? ` ${given.which}` : '', action.final ? el('strong', 'bad', ' This cannot be undone.') : ''),
    field('subject', action.subject, given.subject),
    action.present ? present : '',
    ...Object.entries(action.fields ?? {}).map(([name, label]) => field(name, label)),
    field('reason', 'Reason, for the audit (optional)'),
    action.final ? field('again', 'Type it again to confirm') : '',
  );
  Object.assign(submit, { textContent: action.title, className: action.final ? 'danger' : '' });
  say('', '');
  const { subject } = form.elements;
  subject.oninput = async () => {
    const typed = subject.value;
    const text = await action.present?.(typed).catch(({ message }) => message);
    if (typed === subject.value) present.textContent = text ?? '';
  };
  if (given.subject) subject.oninput();
  form.onsubmit = async (event) => {
    event.preventDefault();
    const values = { ...given, ...Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()])) };
    setBusy(true);
    try {
      check(action, values);
      giveReason(values.reason);
      done(await action.run(values, (text) => say(text, 'quiet')));
      dialog.close();
      byId('explanation').close();
    } catch (error) {
      say(error.message, 'bad');
    }
    setBusy(false);
  };
  show(dialog, form.querySelector('input:not([readonly])') ?? submit);
}

byId('action-cancel').addEventListener('click', () => byId('action').close());
