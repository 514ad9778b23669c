#include "os/bucket.hpp"

#include <boost/property_tree/xml_parser.hpp>

#include <charconv>
#include <regex>
#include <sstream>

#include "os/files.hpp"
#include "os/s3_client.hpp"

namespace adhex::os {
namespace {

using Xml = boost::property_tree::ptree;

/// Empty if it is no XML, as a proxy's answer may not be.
Xml xml_in(const std::string& body) {
  std::istringstream text(body);
  Xml xml;
  try {
    boost::property_tree::read_xml(text, xml);
  } catch (const boost::property_tree::xml_parser_error&) {
    xml.clear();
  }
  return xml;
}

/// Where an answer lies in its object.
struct Part {
  std::uint64_t first = 0;
  std::uint64_t object_size = 0;  ///< 0 if the server does not say.
};

/// From a Content-Range, "bytes FIRST-LAST/SIZE". The status says nothing, since some servers give
/// a part with 200.
Part part_in(std::string_view content_range) {
  Part part;
  const auto read_after = [&](char mark, std::uint64_t& number) {
    if (const std::size_t at = content_range.find(mark); at != std::string_view::npos)
      std::from_chars(content_range.begin() + at + 1, content_range.end(), number);
  };
  read_after(' ', part.first);
  read_after('/', part.object_size);
  return part;
}

class BucketStore final : public ObjectStore {
 public:
  explicit BucketStore(std::string location) : location_(std::move(location)) {}

  // A bucket has no folders, and says by itself if it is not there.
  void prepare(const std::string& /*key*/) override {}
  bool is_prepared(const std::string& /*key*/) override { return true; }

  void put(const std::string& key, const std::string& name, const std::vector<Bytes>& parts,
           const Callback& advanced) override {
    S3Client::Request request = request_for("PUT", key, name);
    request.body = parts;
    request.advanced = advanced;
    body_of(client_.send(request), "write", request);
  }

  Bytes get(const std::string& key, const std::string& name, Archive::Range range,
            const Callback& advanced) override {
    constexpr long partial = 206;
    constexpr long beyond_object = 416;
    S3Client::Request request = request_for("GET", key, name);
    request.advanced = advanced;
    if (range.size != Archive::Range().size) {
      request.headers = {fmt::format("Range: bytes={}-{}", range.first,
                                     range.first + std::max<std::uint64_t>(range.size, 1) - 1)};
    }
    Curl::Response response = client_.send(request);
    if (response.status == beyond_object) return {};
    const std::string stated = response.headers["content-range"];
    const bool is_part = response.status == partial || response.body.size() == range.size;
    const Bytes bytes = Bytes::adopt(body_of(std::move(response), "read", request));
    // A proxy may drop that header, and a server that ignores ranges sends the whole object.
    const Part part = stated.empty() ? Part{.first = is_part ? range.first : 0} : part_in(stated);
    const std::uint64_t end = part.first + bytes.size();
    // Otherwise a sound object would be called cut off.
    if (part.first > range.first ||
        (end < part.object_size && (end < range.first || end - range.first < range.size))) {
      fail("the server of {} answers a read from byte {} of {} with the range '{:.80}'", location_,
           range.first, name, stated);
    }
    const std::size_t first = std::min(range.first - part.first, bytes.size());
    return bytes.slice(first, std::min(range.size, bytes.size() - first));
  }

  std::vector<std::string> list(const std::string& key, const Callback& advanced) override {
    const S3Client::Request folder = request_for("GET", key, "");
    S3Client::Request request{"GET",
                              folder.bucket,
                              "",
                              {{"delimiter", "/"}, {"list-type", "2"}, {"prefix", folder.object}}};
    std::vector<std::string> names;
    while (true) {
      const Xml xml = xml_in(body_of(client_.send(request), "list", folder));
      const auto page = xml.get_child_optional("ListBucketResult");
      if (!page) fail("the server of {} does not answer as S3 does", location_);
      for (const auto& [tag, entry] : *page) {
        if (tag != "Contents" && tag != "CommonPrefixes") continue;
        const std::string name = entry.get<std::string>(tag == "Contents" ? "Key" : "Prefix")
                                     .substr(folder.object.size());
        if (!name.empty()) names.push_back(name.substr(0, name.find('/')));
      }
      if (!page->get("IsTruncated", false)) return names;
      request.query["continuation-token"] = page->get<std::string>("NextContinuationToken");
      advanced();
    }
  }

  void remove(const std::string& key, const std::vector<std::string>& names,
              const Callback& advanced) override {
    for (const std::string& name : names) {
      advanced();
      const S3Client::Request request = request_for("DELETE", key, name);
      try {
        body_of(client_.send(request), "remove", request);
      } catch (const FileFailure& failure) {
        if (failure.code() != ENOENT) throw;
      }
    }
  }

 private:
  S3Client::Request request_for(const char* method, const std::string& key,
                                const std::string& name) const {
    const BucketPath path = BucketPath::parse(location_);
    const auto folder = [](const std::string& text) { return text.empty() ? text : text + '/'; };
    return {method, path.bucket, folder(path.prefix) + folder(key) + name};
  }

  /// Throws what the response says, unless it is a success.
  std::string body_of(Curl::Response response, const char* action,
                      const S3Client::Request& about) const {
    constexpr long insufficient_storage = 507;
    if (response.status / 100 == 2) return std::move(response.body);
    const Xml xml = xml_in(response.body);
    const std::string code = xml.get("Error.Code", "");
    const bool is_full = response.status == insufficient_storage || code.ends_with("QuotaExceeded");
    // Any other refusal may pass, even AccessDenied, as while a policy is being changed.
    const bool is_put_away = code == "InvalidObjectState" || code == "KMS.DisabledException";
    const std::string region = xml.get("Error.Region", response.headers["x-amz-bucket-region"]);
    const std::string advice =
        region.empty() || region == client_.region()
            ? ""
            : fmt::format(" The bucket is in another region: set AWS_REGION={:.80}", region);
    throw FileFailure(
        code == "NoSuchKey"  ? ENOENT
        : is_full            ? ENOSPC
        : may_pass(response) ? EAGAIN
        : is_put_away        ? EPERM
                             : EIO,
        fmt::format("cannot {} s3://{}/{}: HTTP {} {:.80}. {:.300}{}", action, about.bucket,
                    about.object, response.status, code, xml.get("Error.Message", ""), advice));
  }

  std::string location_;
  S3Client client_{S3Settings::from_environment()};
};

}  // namespace

BucketPath BucketPath::parse(const std::string& location) {
  // An object's whole name may have 1,024 bytes.
  constexpr std::size_t longest = 800;
  // It is never destroyed, since a thread that was left behind may use it as the process ends.
  static const std::regex& form =
      *new std::regex(R"(s3://(\w[\w.-]*)((?:/(?!\.\.?(?:/|$))[^/[:cntrl:]]+)*)/?)");
  std::smatch match;
  if (location.size() > longest || !std::regex_match(location, match, form)) {
    bad_input(
        "'{:.100}' is no place in a bucket: write s3://bucket/prefix in at most {} bytes, with no "
        "part that is empty, '.' or '..'",
        location, longest);
  }
  return {match[1], match.length(2) == 0 ? "" : match.str(2).substr(1)};
}

std::string BucketPath::text() const {
  return fmt::format("s3://{}{}{}", bucket, prefix.empty() ? "" : "/", prefix);
}

std::shared_ptr<ObjectStore> open_bucket(const std::string& location) {
  return std::make_shared<BucketStore>(location);
}

}  // namespace adhex::os
