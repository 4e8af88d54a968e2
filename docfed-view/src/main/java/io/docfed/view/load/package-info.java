/** Both sides of staging an import at the views, before it commits. */
package io.docfed.view.load;
