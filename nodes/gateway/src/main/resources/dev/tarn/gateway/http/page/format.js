// Numbers for people. An unknown one is a dash.

const scaled = units => value => {
  if (value === undefined) return '–';
  const [size, unit] = units.findLast(([size]) => value >= size) ?? units[0];
  return `${Number((value / size).toPrecision(3))}${unit}`;
};

export const count = value => value?.toLocaleString('en') ?? '–';
export const rounded = scaled([[1, ''], [1e3, ' k'], [1e6, ' M'], [1e9, ' G']]);
export const bytes = scaled([[1, ' B'], [1e3, ' kB'], [1e6, ' MB'], [1e9, ' GB'], [1e12, ' TB']]);
export const micros = scaled([[1, ' µs'], [1e3, ' ms'], [1e6, ' s']]);
export const millis = scaled([[1, ' ms'], [1e3, ' s'], [6e4, ' min'], [36e5, ' h']]);
export const time = iso => `${iso.slice(0, 16).replace('T', ' ')} UTC`;
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;
