/** S3 as a file store. The only package that uses the AWS SDK. */
package io.stagger.formats.s3;
