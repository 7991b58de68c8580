// The nation is asked whether an image or an area has been ordered already, since that may have been done in another tab, or at another replica.
// The first order may still be on its way. So its id follows from what it is for, and from how many such the nation has: a repeat that
// can't see it gets the same id, and the nation saves only one of the two.

import { freshID, get, list, pause, refusal } from './api.js';
import { seconds, stamp } from './live.js';

const nearDeg = 0.1, longestPassS = 1200;
const lookForMs = 2000; // a nation that can't answer must not keep an order out of the outbox

// FNV-1a, since the browser's digests need HTTPS.
const digest = text => ([...text].reduce((hash, c) => Math.imul(hash ^ c.codePointAt(0), 0x01000193), 0x811c9dc5) >>> 0).toString(16).padStart(8, '0');
const orElse = (lookup, unknown) => Promise.race([lookup.catch(() => unknown), pause(lookForMs).then(() => unknown)]);

// nameOrders returns requests with their ids, and any order that one of them would repeat.
export async function nameOrders(requests) {
  const isForPass = ({ satellite, target, not_after }) => satellite != null && target && not_after;
  const saved = await Promise.all(requests.map(request => isForPass(request) ? orElse(inPass(request), []) : []));
  const taken = new Set(saved.flat().map(({ id }) => id)), replaced = requests.flatMap(({ replaces = [] }) => replaces);
  const named = requests.map(request => {
    if (!isForPass(request)) return { ...request, id: freshID('console') };
    const stem = `console-${request.satellite}-${seconds(request.not_after).toString(36)}-${digest(`${request.target.map(deg => Math.round(deg / nearDeg))}`)}`;
    let number = 1;
    while (taken.has(`${stem}-${number}`)) number++;
    taken.add(`${stem}-${number}`);
    return { ...request, id: `${stem}-${number}` };
  });
  return { named, earlier: saved.flat().findLast(({ id, ran, replaced_by }) => ran !== 'no' && !replaced_by && !replaced.includes(id)) };
}

const inPass = ({ satellite, target: [lon, lat], not_after }) => list('orders', {
  satellite, from: stamp(seconds(not_after) - longestPassS), to: not_after,
  box: [Math.max(lon - nearDeg, -180), Math.max(lat - nearDeg, -90), Math.min(lon + nearDeg, 180), Math.min(lat + nearDeg, 90)].join(),
});

// nameCampaign is nameOrders for a campaign, which keeps any name that its desk gave it.
export async function nameCampaign(request) {
  const shape = ({ geometry }) => JSON.stringify(geometry.coordinates), stem = `area-${digest(shape(request))}`;
  const [active, id] = await Promise.all([orElse(list('campaigns', { state: 'active' }), []), request.id ?? orElse(firstUnused(stem), `${stem}-1`)]);
  return { named: [{ ...request, id }], earlier: active.find(other => other.id !== request.id && shape(other) === shape(request)) };
}

async function firstUnused(stem) {
  for (let number = 1; ; number++) {
    if (await get(`campaigns/${stem}-${number}`).catch(refusal) instanceof Error) return `${stem}-${number}`;
  }
}
