// NumPy's .npy, versions 1 to 3, and .npz, which is a zip file of them.
#include <zip.h>

#include <algorithm>
#include <charconv>

#include "formats/arrays/dtype.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// The header is a Python dict with three keys. This gives what follows one of them.
std::string_view after_key(std::string_view header, std::string_view key) {
  const std::size_t colon = header.find(':', header.find(key));
  if (colon == std::string_view::npos) bad_input("it is damaged: its header has no {}", key);
  return trimmed(header.substr(colon + 1));
}

std::string_view enclosed(std::string_view text, char open, char close) {
  const std::size_t end = text.find(close, 1);
  if (!text.starts_with(open) || end == std::string_view::npos) {
    bad_input("it is damaged: its header has \"{}\" where {} belongs", excerpt(text, 12), open);
  }
  return text.substr(1, end - 1);
}

std::string parse_dtype(std::string_view text) {
  if (text.starts_with('[')) bad_input("it holds records; save one of their fields by itself");
  const char quote = text.starts_with('"') ? '"' : '\'';
  return std::string(enclosed(text, quote, quote));
}

Order parse_order(std::string_view text) {
  if (text.starts_with("True")) return Order::fortran;
  if (!text.starts_with("False")) bad_input("it is damaged: its header gives no order");
  return Order::c;
}

Shape parse_shape(std::string_view text) {
  Shape shape;
  for (text = trimmed(enclosed(text, '(', ')')); !text.empty(); text = trimmed(text)) {
    std::string_view item = text.substr(0, text.find(','));
    text.remove_prefix(std::min(item.size() + 1, text.size()));
    item = trimmed(item);
    if (item.ends_with('L')) item.remove_suffix(1);  // Python 2 wrote longs so.
    const auto parsed = std::from_chars(item.begin(), item.end(), shape.emplace_back());
    if (parsed.ec != std::errc() || parsed.ptr != item.end() || shape.size() > 64) {
      bad_input("it is damaged: its shape has \"{}\"", excerpt(item));
    }
  }
  return shape;
}

using Zip = std::unique_ptr<zip_t, decltype(&zip_discard)>;

std::vector<std::string> members(const Zip& zip) {
  std::vector<std::string> names;
  for (zip_int64_t i = 0; i < zip_get_num_entries(zip.get(), 0); ++i) {
    const char* entry = zip_get_name(zip.get(), i, 0);
    const std::string_view name = entry != nullptr ? entry : "";
    if (name.ends_with(".npy")) names.emplace_back(name.substr(0, name.size() - 4));
  }
  return names;
}

Bytes unpack(const Zip& zip, const std::string& name, const ArraySource& source) {
  zip_stat_t status;
  const std::unique_ptr<zip_file_t, decltype(&zip_fclose)> file(
      zip_fopen(zip.get(), name.c_str(), 0), zip_fclose);
  if (!file || zip_stat(zip.get(), name.c_str(), 0, &status) != 0) {
    bad_input("it is damaged: {}", zip_strerror(zip.get()));
  }
  require_inflatable(source, status.size);
  const Writable room = make_scratch(status.size);
  // One read of 4 GiB or more comes back short.
  constexpr std::uint64_t longest_read = 1 << 26;
  std::uint64_t done = 0;
  for (zip_int64_t got = 1; got > 0 && done < room.size; done += std::max<zip_int64_t>(got, 0)) {
    got = zip_fread(file.get(), room.data.get() + done, std::min(room.size - done, longest_read));
    trim_mappings();
  }
  // The checksum is compared only by a read that reaches past the end.
  char beyond = 0;
  if (done != room.size || zip_fread(file.get(), &beyond, 1) != 0) {
    bad_input("it is cut off or damaged: {}", zip_file_strerror(file.get()));
  }
  return room.bytes();
}

/// With the place at which the values start.
std::pair<std::string_view, std::size_t> header_of(const Bytes& bytes) {
  constexpr std::size_t length_at = 8;
  if (bytes.size() < length_at + 4) bad_input("it is cut off: it has {} bytes", bytes.size());
  if (!bytes.view().starts_with("\x93NUMPY")) bad_input("it is not a NumPy .npy file");
  const int version = static_cast<unsigned char>(bytes.data()[6]);
  if (version < 1 || version > 3) bad_input("it has the unknown .npy version {}", version);
  const std::size_t header_at = length_at + (version == 1 ? 2 : 4);
  std::uint32_t length = 0;
  std::memcpy(&length, bytes.data() + length_at, header_at - length_at);
  const std::size_t values_at = header_at + length;
  if (values_at > bytes.size()) bad_input("it is cut off inside its header");
  return {bytes.view().substr(header_at, length), values_at};
}

/// Nothing for another array. Only its header is unpacked then.
std::optional<Remark> remark_in(const Zip& zip, const std::string& name, const Shape& own,
                                const ArraySource& source) {
  std::string start(1024, '\0');
  const std::unique_ptr<zip_file_t, decltype(&zip_fclose)> file(
      zip_fopen(zip.get(), (name + ".npy").c_str(), 0), zip_fclose);
  if (file) zip_fread(file.get(), start.data(), start.size());
  try {
    const std::string dtype = parse_dtype(after_key(start, "descr"));
    const bool is_text = dtype.starts_with("<U") || dtype.starts_with("|S");
    const auto count = values_to_read(name, parse_shape(after_key(start, "shape")), is_text, own);
    if (count.value_or(0) == 0) return count ? std::optional(Remark{name}) : std::nullopt;
    const Bytes bytes = unpack(zip, name + ".npy", source);
    if (!is_text) return Remark{name, all_values(parse_npy(bytes))};
    const std::size_t at = header_of(bytes).second;
    const std::size_t size = dtype[1] == 'U' ? 4 : 1;
    const Shape letters{*count, static_cast<std::int64_t>((bytes.size() - at) / size / *count)};
    const Array codes = packed_array(bytes.slice(at, bytes.size() - at), fmt::format("<u{}", size),
                                     letters, Order::c);
    return Remark{name, {}, rows_of_codes(all_values(*transposed(codes)), *count)};
  } catch (const Failure&) {
    return Remark{name};  // It holds objects or records.
  }
}

}  // namespace

Array parse_npy(const Bytes& bytes) {
  const auto [header, values_at] = header_of(bytes);
  Array array = packed_array(
      bytes.slice(values_at, bytes.size() - values_at), parse_dtype(after_key(header, "descr")),
      parse_shape(after_key(header, "shape")), parse_order(after_key(header, "fortran_order")));
  const std::size_t end = values_at + packed_size(array.view.shape, Dtype(array.view.dtype).size());
  if (bytes.view().substr(end).starts_with("\x93NUMPY")) {
    bad_input("it holds several arrays, one after another; save each by itself, or as .npz");
  }
  return array;
}

Array read_npy(const ArraySource& source) { return parse_npy(map_file(source.path)); }

Array read_npz(const ArraySource& source) {
  const Zip zip(zip_open(source.path.c_str(), ZIP_RDONLY, nullptr), zip_discard);
  if (!zip) bad_input("it is cut off, or is not a NumPy .npz file");
  const std::string own = pick_member(source, members(zip));
  Array array = parse_npy(unpack(zip, own + ".npy", source));
  std::vector<Remark> remarks;
  for (const std::string& name : members(zip)) {
    if (auto remark = name == own ? std::nullopt : remark_in(zip, name, array.view.shape, source))
      remarks.push_back(*std::move(remark));
  }
  return with_own_name(with_remarks(std::move(array), remarks), own);
}

}  // namespace adhex::formats
