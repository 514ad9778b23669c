// The page's building blocks. Whatever is passed as text is escaped here, and nowhere else.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace adhex::formats {

std::string escaped(std::string text);

using TextRows = std::vector<std::vector<std::string>>;

/// `heads` may be empty, for a table of names and values.
std::string table(const std::vector<std::string>& heads, const TextRows& rows);

/// Nothing if `html` is empty.
std::string section(const std::string& title, const std::string& html);

struct Curve {
  std::string name;
  std::vector<double> values;  ///< By iteration.
};

/// Up to two curves, on a logarithmic axis.
std::string chart(const std::string& title, const std::vector<Curve>& curves);

std::string base64(std::span<const std::byte> bytes);

/// The whole document. It loads nothing, and its policy lets no script run but `script`.
std::string page(const std::string& title, const std::string& html, std::string_view script);

}  // namespace adhex::formats
