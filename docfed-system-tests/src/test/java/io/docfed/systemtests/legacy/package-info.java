/** Tests of databases that are attached as their owners have designed them. */
package io.docfed.systemtests.legacy;
