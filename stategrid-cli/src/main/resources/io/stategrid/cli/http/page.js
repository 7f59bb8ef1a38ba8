// Shows overview.json. Text from the cluster enters the page only as text nodes and attributes.
'use strict';

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 20000;
const CHART_POINT_COUNT = 60;
const MAX_PROBLEM_COUNT = 6;
const LATENCY_PREFIX = 'update_latency_us.';

const pointsByChartId = new Map();
let previousOverview = null;

const getElement = id => document.getElementById(id);

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

const createBadge = (tone, text) => createElement('span', `badge ${tone}`, text);
const formatNumber = (number, digitCount = 0) =>
  number == null ? '–' : number.toLocaleString('en-US', {maximumFractionDigits: digitCount});
const formatLatency = latencyUs => `${formatNumber(latencyUs / 1000, latencyUs < 10000 ? 2 : 0)} ms`;

/** Each column is [title, function from an item to a cell's content, optional class name]. */
function fillTable(id, columns, items, emptyText) {
  const createRow = (tagName, getContent) => createElement('tr', '',
    ...columns.map(column => createElement(tagName, column[2] ?? '', ...[getContent(column)].flat())));
  getElement(id).replaceChildren(...(items.length === 0
    ? [createElement('tr', 'note', emptyText)]
    : [createRow('th', column => column[0]),
       ...items.map(item => createRow('td', column => column[1](item)))]));
}

function createUsageBar(usage) {
  if (usage == null) {
    return createElement('span', 'note', 'no limit');
  }
  const bar = createElement('div', '');
  bar.style.width = `${Math.min(100, 100 * usage)}%`;
  const tone = usage >= 1 ? 'bad' : usage >= 0.8 ? 'warning' : '';
  return createElement('div', `usage ${tone}`, createElement('div', 'track', bar),
    createElement('b', '', `${formatNumber(Math.floor(100 * usage))}%`));
}

const createHaltBadge = isReduceOnly =>
  isReduceOnly ? createBadge('warning', 'reduce-only') : createBadge('bad', 'halted');

function createScopeName(scope) {
  const name = createElement(scope.kind === 'book' ? 'a' : 'span', '', scope.name);
  if (scope.kind === 'book') {
    name.href = `books/${encodeURIComponent(scope.name)}.csv`;
  }
  return scope.halts.length === 0
    ? name : [name, createHaltBadge(scope.halts.every(halt => halt.reduce_only))];
}

function showLimits(overview) {
  const listColumns = title => [
    [title, createScopeName],
    ['Worst case of limit', scope => createUsageBar(scope.usage)],
    ['Net', scope => formatNumber(Math.max(scope.worst_long, scope.worst_short)), 'number'],
    ['Net limit', scope => formatNumber(scope.net_limit), 'number'],
    ['Gross', scope => formatNumber(scope.worst_gross), 'number'],
    ['Gross limit', scope => formatNumber(scope.gross_limit), 'number']];
  const isIncomplete = overview.errors.length > 0;
  getElement('book-count').textContent =
    `${overview.books.length} of ${formatNumber(overview.book_count)}${isIncomplete ? ' readable' : ''}`;
  fillTable('books', listColumns('Book'), overview.books, isIncomplete ? 'Unknown.' : 'No book has a limit.');
  getElement('parent-section').hidden = !overview.parents.some(scope => scope.usage != null);
  fillTable('parents', listColumns('Name'), overview.parents, '');

  const halts = overview.halted.flatMap(scope => scope.halts.map(halt => ({scope, ...halt})));
  getElement('halt-count').textContent = overview.halted_count > overview.halted.length
    ? `${overview.halted.length} of ${formatNumber(overview.halted_count)} halted books, desks or firm` : '';
  fillTable('halts', [
    ['Scope', halt => halt.scope.kind === 'firm' ? 'firm' : `${halt.scope.kind} ${halt.scope.name}`, 'name'],
    ['', halt => createHaltBadge(halt.reduce_only)],
    ['Reason', halt => halt.reason],
    ['Since', halt => halt.time_ms === 0 ? '–' : formatTime(halt.time_ms), 'number'],
  ], halts, isIncomplete ? 'None in the readable partitions.' : 'Nothing is halted.');
}

function formatTime(timeMs) {
  const time = new Date(timeMs);
  return time.toDateString() === new Date().toDateString()
    ? time.toLocaleTimeString('en-GB') : time.toLocaleString('sv-SE');
}

function showMembers(status) {
  const upCount = status.members.filter(member => member.state === 'up').length;
  getElement('member-count').textContent = `${upCount} of ${status.members.length} up`;
  const getRank = member => member.state !== 'up' ? 0 : member.statistics?.primary_partition_count ? 1 : 2;
  const tonesByState = {up: 'good', down: 'bad'};
  fillTable('members', [
    ['Host', member => member.host_name],
    ['Address', member => member.address],
    ['State', member => createBadge(tonesByState[member.state] ?? 'warning', member.state)],
    ['Role', member =>
      member.member_id === status.coordinator_member_id ? 'coordinator' : member.voter ? 'voter' : ''],
    ['Primaries', member => formatNumber(member.statistics?.primary_partition_count), 'number'],
  ], status.members.toSorted((first, second) => getRank(first) - getRank(second)), 'Unknown.');
}

function showPartitions(status, transfers) {
  const unavailableIds = status.unavailable_partitions.map(partition => partition.partition_id);
  const cells = Array.from({length: status.partition_count}, (_, id) => {
    const [tone, text] = unavailableIds.includes(id) ? ['bad', 'is unavailable']
      : status.partitions_missing_backups.includes(id) ? ['warning', 'lacks a backup'] : ['good', 'has all backups'];
    return Object.assign(createElement('span', tone), {title: `Partition ${id} ${text}`});
  });
  getElement('partitions').replaceChildren(...cells);
  getElement('partition-count').textContent =
    `${status.partition_count - unavailableIds.length} of ${status.partition_count}`;
  getElement('partition-note').textContent =
    `available; ${status.partitions_missing_backups.length} lack a backup`;
  const groups = Map.groupBy(transfers, transfer => JSON.stringify([transfer.source, transfer.target]));
  fillTable('transfers', [
    ['From', group => group[0].source],
    ['To', group => group[0].target],
    ['Partitions', group => group.map(transfer => transfer.partition_id).join(', ')],
  ], [...groups.values()], 'No replica is being loaded.');
}

/** Returns the increase of each counter, summed over the members that answered both times. */
function sumIncreases(previousStatus, status) {
  const earlierCounters = new Map(previousStatus.members.map(member => [member.member_id, member.statistics?.counters]));
  const sums = new Map();
  for (const member of status.members) {
    const earlier = earlierCounters.get(member.member_id);
    for (const [name, value] of Object.entries(earlier && member.statistics?.counters || {})) {
      sums.set(name, (sums.get(name) ?? 0) + value - (earlier[name] ?? 0));
    }
  }
  return sums;
}

/** Returns the bound of the bucket that holds a quantile, or null without a sample. */
function findQuantileUs(increases, quantile) {
  const buckets = [...increases]
    .filter(([name, count]) => name.startsWith(LATENCY_PREFIX) && count > 0)
    .map(([name, count]) => [Number(name.slice(LATENCY_PREFIX.length)), count])
    .sort((first, second) => first[0] - second[0]);
  let remainingCount = quantile * buckets.reduce((sum, bucket) => sum + bucket[1], 0);
  return buckets.find(bucket => (remainingCount -= bucket[1]) <= 0)?.[0] ?? null;
}

function showFigure(id, value, text, note) {
  getElement(id).textContent = value == null ? '–' : text;
  getElement(`${id}-note`).textContent = note;
  const points = [...pointsByChartId.get(id) ?? [], ...value == null ? [] : [value]].slice(-CHART_POINT_COUNT);
  pointsByChartId.set(id, points);
  const chart = getElement(`${id}-chart`);
  const line = document.createElementNS(chart.namespaceURI, 'polyline');
  const maxValue = Math.max(...points) || 1;
  line.setAttribute('points', points.map((point, index) => `${index},${38 - 36 * point / maxValue}`).join(' '));
  chart.setAttribute('viewBox', `0 0 ${Math.max(1, points.length - 1)} 40`);
  chart.setAttribute('preserveAspectRatio', 'none');
  chart.replaceChildren(line);
}

function showRates(previous, overview) {
  const increases = sumIncreases(previous.status, overview.status);
  const getRate = name => 1000 * (increases.get(name) ?? 0) / (overview.time_ms - previous.time_ms);
  const updateRate = getRate('updates_executed');
  showFigure('update-rate', updateRate, formatNumber(updateRate), 'executed by all primaries');
  const tailUs = findQuantileUs(increases, 0.99);
  showFigure('latency', tailUs, `< ${formatLatency(tailUs)}`,
    tailUs == null ? 'no updates' : `p50 < ${formatLatency(findQuantileUs(increases, 0.5))}, at the callers`);
  const missRate = getRate('reads_stale') + getRate('reads_forwarded');
  const readRate = Math.max(getRate('reads_attempted'), missRate);
  const share = readRate === 0 ? null : 1 - missRate / readRate;
  showFigure('local-share', share, `${formatNumber(Math.floor(100000 * share) / 1000, 3)}%`,
    share == null ? 'no reads' : `of about ${formatNumber(readRate)} reads per second`);
}

/** Each problem is [tone, text]. */
function showHealth(tone, text, problems) {
  Object.assign(getElement('health'), {className: `badge ${tone}`, textContent: text});
  const items = problems.slice(0, MAX_PROBLEM_COUNT).map(problem => createElement('li', ...problem));
  if (problems.length > items.length) {
    items.push(createElement('li', 'warning', `${problems.length - items.length} more; see 'stategrid status'.`));
  }
  getElement('problems').replaceChildren(...items);
}

function showOverview(overview) {
  const status = overview.status;
  const problems = (status?.problems ?? []).map(problem => [problem.updates_fail ? 'bad' : 'warning',
    `${problem.member ? `${problem.member}: ` : ''}${problem.message}`]);
  const isFailing = problems.some(problem => problem[0] === 'bad');
  if (overview.errors.length > 0) {
    problems.unshift(['bad', `This page is incomplete: ${overview.errors[0]}`]);
  }
  showHealth(...(isFailing ? ['bad', 'Updates are failing']
    : problems.length > 0 ? ['warning', 'Needs attention'] : ['good', 'Cluster healthy']), problems);
  getElement('refresh-time').textContent = `as of ${formatTime(overview.time_ms)}`;
  showLimits(overview);
  if (status) {
    getElement('cluster-name').textContent = status.cluster_name;
    document.title = `${status.cluster_name} – StateGrid`;
    showMembers(status);
    showPartitions(status, overview.transfers);
    if (previousOverview && overview.time_ms > previousOverview.time_ms) {
      showRates(previousOverview, overview);
    }
    previousOverview = overview;
  }
}

async function refreshPage() {
  try {
    // A relative URL would inherit any credentials in the page's, which fetch refuses.
    const url = new URL('overview.json', location.origin + location.pathname);
    const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    if (!response.ok) {
      throw new Error(await response.text());
    }
    showOverview(await response.json());
    document.body.classList.remove('outdated');
  } catch (error) {
    document.body.classList.add('outdated');
    showHealth('bad', 'Out of date', [['bad', `The member does not answer: ${error.message}`]]);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
