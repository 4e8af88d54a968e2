// Reads numbers in regional notations. Ambiguous text requires the user's confirmation.

/** @type {Record<string, bigint>} */
const INTEGER_LIMITS = { INTEGER: 2n ** 31n, BIGINT: 2n ** 63n };
const DECIMAL_SEPARATOR = new Intl.NumberFormat(navigator.language).format(0.5).includes(",") ? "," : ".";

/** Returns the patterns of a number whose decimals follow the separator. @param {"." | ","} separator */
function createPattern(separator) {
  const groupSeparator = `[${separator === "." ? "," : "."}\\s'’]`;
  return new RegExp(`^([+-]?)(\\d*|[1-9]\\d{0,2}(?:${groupSeparator}\\d{3})+)(?:[${separator}](\\d*))?$`);
}

/** Returns the plain spelling of the text under one decimal separator, or null. @param {string} text @param {"." | ","} separator */
function readNumber(text, separator) {
  const match = /\d/.test(text) && createPattern(separator).exec(text);
  if (!match) {
    return null;
  }
  const [, sign, whole, fraction] = match;
  return `${sign === "-" ? "-" : ""}${whole.replace(/\D/g, "") || "0"}${fraction ? `.${fraction}` : ""}`;
}

/** @param {string} type */
function getScale(type) {
  return type === "DOUBLE" ? Infinity : Number(/,\s*(\d+)/.exec(type)?.[1] ?? 0);
}

/** @param {string} number a plain spelling @param {string} type @returns {string | undefined} */
function findRangeProblem(number, type) {
  if (type === "DOUBLE") return Number.isFinite(Number(number)) ? undefined : "This number is too large.";
  const [whole, fraction = ""] = number.split(".");
  const scale = getScale(type);
  if (fraction.replace(/0+$/, "").length > scale) {
    return scale === 0 ? "Enter a whole number." : `Enter at most ${scale} decimal digits.`;
  }
  const limit = INTEGER_LIMITS[type] ?? 10n ** BigInt(Number(/\d+/.exec(type)?.[0]) - scale);
  return BigInt(whole) >= limit || -BigInt(whole) >= limit ? "This number is too large." : undefined;
}

/** A fourth decimal digit excludes a group separator. @param {string} number a plain spelling */
export function formatUnambiguously(number) {
  return number.replace(/\.\d{3}$/, "$&0");
}

/** @param {string} text trimmed @param {string} type @returns {ParsedValue} */
export function parseNumber(text, type) {
  const withPoint = readNumber(text, ".");
  const withComma = readNumber(text, ",");
  if (withPoint !== null && withComma !== null && withPoint !== withComma) {
    // One separator before three digits. The console prints 10,000 and 10.000 itself, for ten thousand and ten.
    const matchesConsole = DECIMAL_SEPARATOR === "." && (text.includes(",") || getScale(type) >= 3);
    if (!matchesConsole) {
      const whole = text.replace(/[.,+]/g, "");
      const decimal = (text.includes(".") ? withPoint : withComma).replace(/\.?0+$/, "");
      return {
        problem: `${text} can mean ${whole} or ${decimal}.`,
        choices: [
          { label: `Use ${whole}`, text: whole },
          { label: `Use ${decimal}`, text: formatUnambiguously(decimal) },
        ],
      };
    }
  }
  const number = withPoint ?? withComma;
  if (number === null) {
    return { problem: "Enter a number, such as 1234 or 1234.50." };
  }
  const problem = findRangeProblem(number, type);
  const value = getScale(type) === 0 ? number.split(".")[0] : number;
  return problem ? { problem } : { value, note: value === text ? undefined : `Read as ${value}.` };
}
