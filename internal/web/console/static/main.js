// Signing in, the frame around every page, and moving between pages.

import * as accord from './accord.js';
import { alarms } from './alarms.js';
import { pause, token } from './api.js';
import * as balance from './balance.js';
import * as campaigns from './campaigns.js';
import { field, form, h, panel, show } from './dom.js';
import * as flight from './flight.js';
import { openLab } from './lab.js';
import { connect, follow, linkTo, live, nations, now, stamp, tick } from './live.js';
import * as map from './map.js';
import * as orders from './orders.js';
import * as outbox from './outbox.js';
import * as passes from './passes.js';
import * as fleet from './fleet.js';
import * as roster from './roster.js';
import * as satellite from './satellite.js';
import { nationName, sentence, tint } from './words.js';

// Each has a title, and an open(root, parameters, signal) that lasts until signal aborts.
// One that opensAlways needs neither the token's role nor the fleet.
const pages = { map, satellite, orders, passes, accord, roster, flight, fleet, campaigns, balance };
const part = id => document.getElementById(id);

let session = new AbortController();
let visit = new AbortController();
let current = 'map';
let isFramed = false;

function end() {
  session.abort();
  session = new AbortController();
  for (const id of ['top', 'alarms', 'outcomes', 'page']) part(id).replaceChildren();
  part('lab').hidden = true;
  part('page').className = 'door';
  document.body.className = '';
  [live.me, isFramed] = [null, false];
}

function signOut(why) {
  end();
  token.clear();
  document.title = 'Sign in · Boreal';
  const secret = h('input', { name: 'secret', type: 'password', required: true, autocomplete: 'off', pattern: ' *[!-~]+ *' });
  part('page').append(form('panel', values => signIn(values.secret.trim()),
    h('h1', h('img', { src: 'mark.svg', alt: '' }), 'Boreal'),
    h('p', 'Sign in with one of this nation’s tokens. ', h('code', 'boreal up'), ' prints a link that does it for you, and ', h('code', 'boreal token create'), ' makes more.'),
    why && h('p.wrong', { role: 'alert' }, why), field('Token', secret), h('button.primary', 'Sign in')));
  secret.focus();
}

async function signIn(secret) {
  end();
  token.set(secret);
  const { signal } = session;
  while (!signal.aborted && !live.me) {
    await connect(() => signal.aborted || openFrame(signal)).then(known => {
      if (!signal.aborted) [live.me, live.satellites] = known;
    }, problem => {
      if (!signal.aborted && !isFramed) show(part('page'), h('p', { role: 'status' }, `${sentence(problem.message)} Trying again…`));
      return pause(1000);
    });
  }
  if (signal.aborted) return;
  outbox.resume();
  openLab(part('lab'), signal);
  if (!isFramed) openFrame(signal);
  else if (!pages[current].opensAlways) route();
}

function openFrame(signal) {
  if (isFramed) return;
  isFramed = true;
  follow(signal);
  route();
  tick(signal, 250, drawFrame);
}

function route() {
  const secret = new URLSearchParams(location.hash.slice(1)).get('token');
  if (secret) {
    history.replaceState(null, '', '#map'); // off the screen, and out of the back button
    signIn(secret);
    return;
  }
  if (!isFramed) return;
  const [name, parameters] = location.hash.slice(1).split('?');
  current = Object.hasOwn(pages, name) ? name : 'map';
  visit.abort();
  visit = new AbortController();
  const root = part('page');
  root.replaceChildren();
  const page = live.me || pages[current].opensAlways ? pages[current] : null;
  root.className = page ? current : '';
  root.focus();
  if (!page) root.append(panel('absent', pages[current].title, h('p.empty', 'This page opens by itself once the nation answers. The alarm above says why it doesn’t.')));
  page?.open(root, Object.fromEntries(new URLSearchParams(parameters)), AbortSignal.any([session.signal, visit.signal]));
  drawFrame();
}

function drawFrame() {
  const { nation, speed } = live.status;
  const clock = stamp(now());
  const linkWords = { self: 'this nation', direct: 'reachable', relayed: 'heard through a partner', none: 'out of reach', unknown: 'not known' };
  show(part('top'),
    h('h1', { style: tint(nation) }, h('img', { src: 'mark.svg', alt: '' }), 'Boreal', h('strong', nationName(nation))),
    h('nav', Object.entries(pages).map(([name, page], i) =>
      h('a', { href: `#${name}`, 'aria-current': name === current && 'page', 'aria-keyshortcuts': (i + 1) % 10 }, h('kbd', (i + 1) % 10), page.title))),
    h('a.lamps', { href: '#accord', 'aria-label': 'Who is reachable' }, nations().map(n =>
      h('span', { class: linkTo(n), style: tint(n), title: `${nationName(n)}: ${linkWords[linkTo(n)]}` }, nationName(n).slice(0, 3)))),
    h('div.clock', h('time', clock.slice(11, 19)), h('small', `${clock.slice(0, 10)} · ${speed ? `${speed}×` : 'stopped'}`)),
    live.me && h('div.who', h('span', live.me.name), h('small', live.me.role)),
    h('button', { onclick: () => signOut() }, 'Sign out'));

  const raised = alarms();
  const grave = raised.find(alarm => alarm.level === 'grave');
  show(part('alarms'), raised.map(({ level, title, what, works }) =>
    h('div.alarm', { class: level, 'data-key': title }, h('strong', title), h('p', what, works && h('span', h('b', 'Still works: '), works)))));
  show(part('outcomes'), outbox.describeOutcomes());
  document.body.className = grave ? 'alarmed' : '';
  document.title = `${grave ? `${grave.title} · ` : ''}${pages[current].title} · ${nationName(nation)} · Boreal`;
}

// Digits go to pages, and the up and down arrows through a table's rows.
function onKey(event) {
  if (!isFramed || event.ctrlKey || event.metaKey || event.altKey || event.target.matches('input, select, textarea')) return;
  const page = Object.keys(pages)['1234567890'.indexOf(event.key)];
  if (page) location.hash = page;
  if (event.key === '/' && part('find')) {
    event.preventDefault();
    part('find').focus();
  }
  const step = { ArrowDown: 'nextElementSibling', ArrowUp: 'previousElementSibling' }[event.key];
  const control = step && event.target.closest('tr')?.[step]?.querySelector('a, button');
  if (control) {
    event.preventDefault();
    control.focus();
  }
}

// A double click, or an Enter that is held down, acts once. The first click may have moved the page,
// so that the second would press what nobody chose. Buttons that only turn a page are marked data-repeats.
function dropRepeat(event) {
  const isRepeat = event.type === 'click' ? event.detail > 1 : event.repeat && event.key === 'Enter';
  if (!isRepeat || !event.target.closest('a, button:not([data-repeats])')) return;
  event.preventDefault();
  event.stopPropagation();
}

for (const type of ['click', 'keydown']) addEventListener(type, dropRepeat, { capture: true });
addEventListener('keydown', onKey);
addEventListener('hashchange', route);
addEventListener('unauthorized', () => token.get() && signOut('That token is not one of this nation’s, or it has been revoked.'));

if (location.hash.startsWith('#token=')) route();
else if (token.get()) signIn(token.get());
else signOut();
