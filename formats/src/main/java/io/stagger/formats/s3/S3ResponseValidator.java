package io.stagger.formats.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartCopyResponse;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Retries a successful response that lacks a required field. The HTTP client takes a disconnect for
 * the end of the header, and the SDK converts the missing body to an empty result.
 */
final class S3ResponseValidator implements ExecutionInterceptor {
  /** The SDK's XML parser throws an exception that it never retries if the first read fails. */
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes ignored) {
    return context.request() instanceof GetObjectRequest
        ? context.responseBody()
        : context.responseBody().map(S3ResponseValidator::readBody);
  }

  private static InputStream readBody(InputStream body) {
    try (body) {
      return new ByteArrayInputStream(body.readAllBytes());
    } catch (IOException e) {
      throw RetryableException.create("the response ended early: " + e.getMessage(), e);
    }
  }

  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes ignored) {
    SdkHttpResponse header = context.httpResponse();
    if (header.firstMatchingHeader("ETag").filter(S3ResponseValidator::isTruncatedTag).isPresent()
        || !isComplete(context.response(), header)) {
      throw RetryableException.create(
          "the server sent an incomplete " + context.response().getClass().getSimpleName());
    }
  }

  /** Some servers omit both quotes. */
  private static boolean isTruncatedTag(String entityTag) {
    return entityTag.isEmpty() || entityTag.chars().filter(letter -> letter == '"').count() == 1;
  }

  private static boolean isComplete(SdkResponse response, SdkHttpResponse header) {
    return switch (response) {
      case ListObjectsV2Response page ->
          page.isTruncated() != null
              && (!page.isTruncated() || page.nextContinuationToken() != null);
      case HeadObjectResponse head -> head.eTag() == null || head.contentLength() != null;
      case GetObjectResponse object ->
          object.eTag() != null
              && (object.contentLength() != null
                  || header.firstMatchingHeader("Transfer-Encoding").isPresent());
      case CopyObjectResponse copy ->
          copy.copyObjectResult() != null && copy.copyObjectResult().eTag() != null;
      case CreateMultipartUploadResponse upload -> upload.uploadId() != null;
      case UploadPartResponse part -> part.eTag() != null;
      case UploadPartCopyResponse part ->
          part.copyPartResult() != null && part.copyPartResult().eTag() != null;
      case CompleteMultipartUploadResponse upload -> upload.key() != null || upload.eTag() != null;
      default -> true;
    };
  }
}
