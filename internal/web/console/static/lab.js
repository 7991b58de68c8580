// The lab's controls, which only `boreal up` has.

import { get, poll, post } from './api.js';
import { h, select, show } from './dom.js';
import { live, mayAdminister, nations } from './live.js';
import { count, failure, nationName, satelliteLink, sentence } from './words.js';

export function openLab(root, signal) {
  live.lab = null;
  if (!mayAdminister()) return;
  const who = select({ 'aria-label': 'Nation' }, nations().map(n => [n, nationName(n)]), live.status.nation);
  const news = h('output');
  const absent = new AbortController();
  let complaint = '';

  const hurry = poll(AbortSignal.any([signal, absent.signal]), 2000, async () => {
    try {
      live.lab = await get('lab/status');
    } catch (problem) {
      if (problem.status !== 404) throw problem;
      absent.abort();
      return;
    }
    root.hidden = signal.aborted;
    show(news, complaint ? h('span.wrong', complaint) : describe(live.lab));
    complaint = '';
  });

  const control = (name, label, body) => h('button', {
    id: `lab-${name}`,
    async onclick() {
      await post(`lab/${name}`, body()).catch(problem => { complaint = failure(problem); });
      hurry();
    },
  }, label);
  root.replaceChildren(h('h2', 'Lab'), who,
    control('cut', 'Cut off', () => ({ nations: [who.value] })),
    control('crisis', 'Start a crisis', () => ({ nation: who.value })),
    control('heal', 'Heal all', () => ({})), news);
}

function describe({ faults, crisis, running, processes }) {
  if (!faults.length && !crisis) return `${running} of ${processes} processes are running. Cut this nation off, and see that it can still order.`;
  return [
    faults.map(fault => h('span.wrong', sentence(fault))),
    crisis && h('span', h('b', { class: crisis.running && 'hot' }, crisis.running ? 'Crisis' : 'Last crisis'),
      ` for ${nationName(crisis.nation)}. In all nations, ${count(crisis.granted)} granted, ${count(crisis.borrowed)} of them on borrowed quota, ${count(crisis.refused)} refused`,
      crisis.unanswered > 0 && `, ${count(crisis.unanswered)} unanswered`, '. See ', satelliteLink(crisis.satellites[0]), '.'),
  ];
}
