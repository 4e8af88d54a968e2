/** Opens the storage of backups and audit files: a directory or a bucket, optionally encrypted. */
@NullMarked
package io.docfed.objectstorage;

import org.jspecify.annotations.NullMarked;
