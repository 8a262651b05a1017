/** Lists, reads and writes local files and S3 objects. Knows no row format. */
package io.stagger.formats.file;
