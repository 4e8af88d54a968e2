// Keeps the scroll positions and the focus of a page while it is not in the document, which resets them.

/** @type {WeakMap<Element, () => void>} */
const restorersByPage = new WeakMap();

history.scrollRestoration = "manual";

/** @param {Element} page */
export function saveScrollState(page) {
  const { scrollX, scrollY } = window;
  const offsets = [...page.querySelectorAll(".scroll")].map((region) => ({
    region,
    left: region.scrollLeft,
    top: region.scrollTop,
  }));
  const focused = document.activeElement;
  restorersByPage.set(page, () => {
    offsets.forEach(({ region, left, top }) => region.scrollTo(left, top));
    window.scrollTo(scrollX, scrollY);
    if (focused instanceof HTMLElement && page.contains(focused)) focused.focus({ preventScroll: true });
  });
}

/** Scrolls a page that has not been shown before to its top. @param {Element} page */
export function restoreScrollState(page) {
  window.scrollTo(0, 0);
  restorersByPage.get(page)?.();
}
