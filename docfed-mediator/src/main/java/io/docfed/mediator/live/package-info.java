/**
 * Keeps an answer from resting on a mirror that is stale, incomplete or lacks an invalid row. These
 * checks precede the choice of a view or a plan, so they do not depend on which sources are called.
 */
package io.docfed.mediator.live;
