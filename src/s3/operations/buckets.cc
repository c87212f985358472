// Listings, and the operations on buckets. A bucket is only a prefix, so every bucket exists.

#include <set>

#include "common/text.h"
#include "s3/http/conditions.h"
#include "s3/operations/operations.h"

namespace stripecache {
namespace {

constexpr uint64_t kMaxPageSize = 1000;

// Some clients take an empty page for the last one.
Result<ListPage> FetchPage(S3Call& call, ListQuery query) {
  if (query.limit == 0 || query.prefix.size() > kMaxKeyBytes) return ListPage();
  // No key lies between a longer text and its start.
  query.start_after.resize(std::min(query.start_after.size(), kMaxKeyBytes));
  for (;;) {
    ASSIGN_OR_RETURN(ListPage page, call.datasets->ListFiles(query));
    // No request can name the key that is only the bucket and a slash.
    if (!page.objects.empty() && GetObjectName(page.objects[0].key).empty())
      page.objects.erase(page.objects.begin());
    if (!page.objects.empty() || !page.common_prefixes.empty() || !page.next_start_after)
      return page;
    query.start_after = *page.next_start_after;
  }
}

Status AddEntries(const S3Call& call, const ListPage& page, XmlWriter& xml) {
  for (const ListedObject& object : page.objects) {
    const bool is_lost = object.version.empty();
    RETURN_IF_ERROR(
        AddKeyElement(call, xml.OpenElement("Contents"), "Key", GetObjectName(object.key)));
    xml.AddElement("LastModified", FormatIsoDate(object.creation_time))
        .AddElement("ETag", FormatEntityTag(is_lost ? kLostFileVersion : object.version))
        .AddNumber("Size", is_lost && object.size_bytes > 0 ? kLostFileBytes : object.size_bytes)
        .AddElement("StorageClass", "STANDARD")
        .CloseElement();
  }
  for (const std::string& prefix : page.common_prefixes) {
    RETURN_IF_ERROR(
        AddKeyElement(call, xml.OpenElement("CommonPrefixes"), "Prefix", GetObjectName(prefix)));
    xml.CloseElement();
  }
  return {};
}

// Returns the buckets that have a key with `prefix`, or that `prefix` lies in.
Status AddBucketNames(const S3Call& call, const std::string& prefix, std::set<std::string>& names) {
  if (prefix.find('/') != std::string::npos) {
    names.emplace(SplitPair(prefix, '/').first);
    return {};
  }
  ASSIGN_OR_RETURN(const ListPage page,
                   call.gateway.client.List({.prefix = prefix, .delimiter = "/"}));
  for (const std::string& name : page.common_prefixes) names.emplace(SplitPair(name, '/').first);
  return {};
}

}  // namespace

Status RunListObjects(S3Call& call) {
  const Fields& parameters = call.request.query;
  const bool is_version_2 = parameters.contains("list-type");
  const std::string bucket_prefix = call.bucket + '/';
  const std::string* token = FindField(parameters, "continuation-token");
  const std::string_view start = GetField(parameters, is_version_2 ? "start-after" : "marker");
  const std::optional<std::string> start_after =
      token != nullptr && !token->empty() ? DecodeUrlText(*token) : std::string(start);
  if (!start_after)
    return MakeError(S3Error::kInvalidArgument, "the continuation-token {} is invalid",
                     QuoteText(*token));
  ASSIGN_OR_RETURN(const uint64_t max_count, ParseNumberParameter(call, "max-keys", kMaxPageSize));
  const ListQuery query{.prefix = bucket_prefix + std::string(GetField(parameters, "prefix")),
                        .start_after = start_after->empty() ? "" : bucket_prefix + *start_after,
                        .limit = std::min(max_count, kMaxPageSize),
                        .delimiter = std::string(GetField(parameters, "delimiter"))};
  RETURN_IF_ERROR(call.AuthorizeKey(KeyAccess::Mode::kList, query.prefix.substr(0, kMaxKeyBytes)));
  ASSIGN_OR_RETURN(const ListPage page, FetchPage(call, query));

  XmlWriter xml("ListBucketResult");
  xml.AddElement("Name", call.bucket)
      .AddNumber("MaxKeys", max_count)
      .AddFlag("IsTruncated", page.next_start_after.has_value());
  if (parameters.contains("encoding-type")) xml.AddElement("EncodingType", "url");
  RETURN_IF_ERROR(AddKeyElement(call, xml, "Prefix", GetObjectName(query.prefix)));
  if (!query.delimiter.empty())
    RETURN_IF_ERROR(AddKeyElement(call, xml, "Delimiter", query.delimiter));
  if (is_version_2) {
    xml.AddNumber("KeyCount", page.objects.size() + page.common_prefixes.size());
    if (!start.empty()) RETURN_IF_ERROR(AddKeyElement(call, xml, "StartAfter", start));
    if (token != nullptr) xml.AddElement("ContinuationToken", EncodeUrlText(*token, "/%"));
    if (page.next_start_after)
      xml.AddElement("NextContinuationToken",
                     EncodeUrlText(GetObjectName(*page.next_start_after), "/"));
  } else {
    RETURN_IF_ERROR(AddKeyElement(call, xml, "Marker", start));
    if (page.next_start_after)
      RETURN_IF_ERROR(
          AddKeyElement(call, xml, "NextMarker", GetObjectName(*page.next_start_after)));
  }
  RETURN_IF_ERROR(AddEntries(call, page, xml));
  return call.SendXml(xml);
}

Status RunListBuckets(S3Call& call) {
  std::vector<std::string> prefixes{""};
  if (!call.peer.AllowsAccess({KeyAccess::Mode::kList, ""})) {
    const TokenGrant& grant = call.peer.named_token->grant;
    prefixes = grant.read_prefixes;
    std::ranges::copy(grant.write_prefixes, std::back_inserter(prefixes));
  }
  std::set<std::string> names;
  for (const std::string& prefix : prefixes) RETURN_IF_ERROR(AddBucketNames(call, prefix, names));
  XmlWriter xml("ListAllMyBucketsResult");
  xml.OpenElement("Owner").AddElement("ID", "stripecache").CloseElement().OpenElement("Buckets");
  for (const std::string& name : names) {
    if (ValidateBucketName(name).IsOk() && name != kUploadBucket &&
        name.starts_with(GetField(call.request.query, "prefix")))
      xml.OpenElement("Bucket")
          .AddElement("Name", name)
          .AddElement("CreationDate", FormatIsoDate({}))
          .CloseElement();
  }
  return call.SendXml(xml);
}

Status RunHeadBucket(S3Call& call) { return call.SendHead(200, {}); }

Status RunCreateBucket(S3Call& call) {
  RETURN_IF_ERROR(call.DiscardPayload());
  return call.SendHead(200, {{"Location", '/' + EncodeUrlText(call.bucket)}});
}

Status RunDeleteBucket(S3Call& call) {
  const std::string prefix = call.bucket + '/';
  RETURN_IF_ERROR(call.AuthorizeKey(KeyAccess::Mode::kDeletePrefix, prefix));
  ASSIGN_OR_RETURN(const ListPage page, FetchPage(call, {.prefix = prefix, .limit = 1}));
  if (page.objects.empty()) return call.SendHead(204, {});
  return MakeError(S3Error::kBucketNotEmpty, "the bucket has the key {}",
                   QuoteText(page.objects[0].key));
}

Status RunGetBucketLocation(S3Call& call) {
  XmlWriter xml("LocationConstraint");
  return call.SendXml(xml);
}

Status RunGetBucketVersioning(S3Call& call) {
  XmlWriter xml("VersioningConfiguration");
  return call.SendXml(xml);
}

}  // namespace stripecache
