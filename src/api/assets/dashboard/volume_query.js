// Loads one page of volumes. The server filters, so a response is small in any cluster.

import {fetchResource} from "./api.js";

const PAGE_SIZE = 10;

// Returns a cursor that precedes `name` and follows every smaller name, since names are ASCII.
function getCursorBefore(name) {
  return `${name.slice(0, -1)}${String.fromCharCode(name.charCodeAt(name.length - 1) - 1)}\x7f`;
}

// `query` has search, gateway and after. The volume named `search` moves to the top of page 1.
export async function fetchVolumePage(query) {
  const isExactMatch = ({name}) => name === query.search;
  const {items, next} = await fetchResource("volumes", {...query, limit: PAGE_SIZE});
  let candidates = query.after === "" ? items : [];
  if (query.after === "" && next !== null && next < query.search) {
    const after = getCursorBefore(query.search);
    candidates = (await fetchResource("volumes", {...query, after, limit: 1})).items;
  }
  const otherItems = items.filter((volume) => !isExactMatch(volume));
  return {items: [...candidates.filter(isExactMatch), ...otherItems], next};
}
