#include "formats/arrays/statements.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <functional>
#include <regex>

#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/labels.hpp"
#include "formats/arrays/meshes.hpp"
#include "formats/arrays/table.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

constexpr const char* keys_of_names =
    "(?:(?:lead|ch|channel|electrode|receiver)_)?(?:name|label)s?|"
    "(?:lead|channel|electrode|receiver|column)s";

constexpr std::size_t longest_line = 4096;  // std::regex recurses for each letter.

constexpr const char* gain_keys = "gain|scale|scale_factor|conversion";
constexpr const char* offset_keys = "offset|add_offset|baseline";

std::regex form(const std::string& text) { return std::regex(text, std::regex::icase); }

/// "KEY = VALUE", "KEY: VALUE" or "KEY VALUE", where `_` stands for any joint between two words.
std::regex keyed(const std::string& keys, const std::string& value) {
  return form("(?:" + replaced(keys, "_", "[ _-]?") + ")(?![a-z])[ :=]*" + value);
}

/// `found` has the unit after the key, the figure, and the unit after that.
std::vector<double> intervals_in(const std::smatch& found, bool is_rate) {
  const double value = cell_value(found.str(2)).value_or(0);
  std::string unit = replaced(lowercase(found.str(1) + found.str(3)), "hz", "Hz");
  if (unit == "mHz") unit = "MHz";
  if (!(value > 0)) return {};
  if (unit.empty() && is_rate) return {1000 / value, 1 / value};
  if (unit.empty()) return {value, 1000 * value};
  const auto change = find_unit_change(unit, is_rate ? "kHz" : "ms");
  if (!change) return {};
  return {is_rate ? 1 / (*change)(value) : (*change)(value)};
}

Statement as_sampling(const std::string& text) {
  struct Form {
    std::regex pattern;
    Statement::Kind kind;
    bool is_rate;
  };
  static const std::string figure =
      R"((?:[_(\[]?([km]?hz|[mu]?s)[)\]]?[ :=]+)?([\d.,]+(?:e[-+]?\d+)?) ?([^\d ]*))";
  static const std::array<Form, 5> forms{
      {{keyed("fs|sr|sfreq|srate|sampl(?:e|ing)_(?:rate|freq|frequency)|samples_per_second",
              figure),
        Statement::sampling, true},
       {keyed("sampl(?:e|ing)_(?:interval|period)", figure), Statement::sampling, false},
       {form(R"(()([\d.]+) ?(ms|msec)/sample)"), Statement::sampling, false},
       {keyed("rate|frame_rate", figure), Statement::interval, true},
       {keyed("dt|delta_t|interval", figure), Statement::interval, false}}};
  std::smatch found;
  for (const auto& [pattern, kind, is_rate] : forms) {
    if (!std::regex_match(text, found, pattern)) continue;
    if (auto intervals = intervals_in(found, is_rate); !intervals.empty())
      return {kind, std::move(intervals)};
  }
  return {};
}

/// Each word must be a unit of voltage, length or time.
Statement as_units(const std::string& text) {
  Statement units{Statement::units};
  for (const std::string& unit : pieces_of(text, " ,")) {
    const std::string voltage = as_voltage_unit(unit);
    if (voltage.empty() && !find_unit_change(unit, "mm") && !find_unit_change(unit, "ms"))
      return {};
    units.words.push_back(voltage.empty() ? unit : voltage);
  }
  return units.words.empty() ? Statement{} : units;
}

/// Plain words, and perhaps a unit after them: "ECG (uV)", "activation times in ms".
Statement as_caption(const std::string& text) {
  static const std::regex with_unit(R"((.*)(?: in |[(\[])([^ )\]]+)[)\]]?)");
  std::smatch found;
  const bool has_unit = std::regex_match(text, found, with_unit);
  static const std::regex sign(R"((^|[^-\w])-[a-zA-Z]|[^% ].*%)");  // As in "-ECG" and "ECG %".
  const Words words = words_of_name(lowercase(has_unit ? found.str(1) : text));
  if (!std::ranges::all_of(words, is_plain_word) || std::regex_search(excerpt(text, 200), sign))
    return {};
  if (!has_unit && words.size() > 1 && words.back() == "v") return {};  // It may be volts.
  return has_unit ? as_units(found[2]) : Statement{Statement::harmless};
}

/// As "rate = 500Hz" from "ecg_500_Hz" or "ecg-fs500", and "dt = 2ms" from "ecg_2ms". A time of
/// over 10 ms is a length or a date, and a rate of up to 20 Hz is a pacer's.
Words rates_in(const std::string& name) {
  static const std::regex rate(R"((\d+(?:\.\d+)?)[ _-]?(?:([km]?hz)|([mu]s(?:ec)?)(?![a-z]))|)"
                               R"((?:^|[^a-z])fs[_=]?(\d+)(?![\d.]*[ _-]?[km]?hz))",
                               std::regex::icase);
  constexpr double longest_interval = 10;
  constexpr double shortest_cycle = 1000.0 / 20;
  const auto is_in_word = [&](std::size_t at) {
    return at < name.size() && std::isalnum(static_cast<unsigned char>(name[at])) != 0;
  };
  Words rates;
  for (std::sregex_iterator at(name.begin(), name.end(), rate), end; at != end; ++at) {
    const bool is_amid_word =
        is_in_word(at->position() - 1) && is_in_word(at->position() + at->length());
    if (is_amid_word && at->str() == lowercase(at->str()) && (*at)[1].matched)
      continue;  // "o61hzv"
    const bool is_time = (*at)[3].matched;
    const std::string line = at->format(is_time            ? "dt = $1$3"
                                        : (*at)[4].matched ? "rate = $4Hz"
                                                           : "rate = $1$2");
    const std::vector<double> intervals = as_sampling(line).intervals;
    if (intervals.empty()) continue;
    if (is_time ? intervals[0] <= longest_interval : intervals[0] < shortest_cycle)
      rates.push_back(line);
  }
  return rates;
}

/// Whether a word of a name is more likely a unit than anything else, which "V", "m", "NV" and
/// "second" are not.
bool is_surely_unit(const std::string& word) {
  static const Words symbols{"uV", "uv", "\u00b5V", "\u03bcV", "nV", "cm", "um", "s", "sec", "us"};
  return std::ranges::count(symbols, word) > 0 || (word.size() > 3 && lowercase(word) != "second");
}

/// The one entry, if all are the same.
template <class Entries>
std::string spelled(const Entries& entries) {
  constexpr std::size_t most_shown = 256;
  const bool same = std::ranges::adjacent_find(entries, std::not_equal_to()) == entries.end();
  return fmt::to_string(fmt::join(entries | std::views::take(same ? 1 : most_shown), " "));
}

bool is_pointer(const std::string& attribute) {
  static const Words pointers{"signal", "axis", "axes", "coordinates"};
  return std::ranges::count(pointers, attribute) > 0;
}

/// Whether it only names axes and the coordinates that were found.
bool is_used(const Remark& remark, const Metadata& metadata) {
  if (!is_pointer(remark.name)) return false;
  if (remark.texts.empty()) return remark.numbers == std::vector{1.0};  // As NeXus once had them.
  Words found;
  for (const auto* list : {&metadata.axes, &metadata.others}) {
    for (const StoredAxis& axis : *list) found.insert(found.end(), {axis.label, axis.scale});
  }
  for (const StoredMesh& mesh : metadata.meshes)
    found.insert(found.end(), {mesh.about.label, mesh.about.scale});
  static const std::regex entry("(?:[^ ,:]*/)?([^ ,:]+)");
  const std::string text = excerpt(fmt::to_string(fmt::join(remark.texts, " ")), longest_line);
  return std::all_of(std::sregex_token_iterator(text.begin(), text.end(), entry, 1), {},
                     [&](const std::string& name) {
                       return std::ranges::count(found, name) > 0 || !axis_meaning(name).empty() ||
                              lowercase(name).find_first_not_of("xyztc.") == std::string::npos;
                     });
}

std::string line_of(const Remark& remark) {
  const std::vector<double>& numbers = remark.numbers;
  const bool is_clock = lowercase(remark.name).starts_with('t') && is_time_axis(remark.name);
  if (is_clock && numbers.size() > 2 && numbers[0] == 0 && !first_uneven(numbers))
    return fmt::format("dt = {:.6g}", numbers.back() / static_cast<double>(numbers.size() - 1));
  const std::string value = remark.texts.empty() ? spelled(numbers) : spelled(remark.texts);
  return remark.name + " = " + (value.empty() && remark.texts.empty() ? "(not read)" : value);
}

}  // namespace

Words tokens_of(const std::string& name) { return pieces_of(excerpt(name, 200), " _/,;:.()[]-"); }

Words hints_in(const std::string& name) {
  static const std::regex temporary(R"(\btmp[a-z\d_]{8}\b)");  // As Python draws them.
  const std::string chosen = std::regex_replace(excerpt(name, 400), temporary, "");
  Words hints = rates_in(chosen);
  for (std::string word : tokens_of(chosen)) {
    const std::string bare =
        word.substr(std::min(word.find_first_not_of("0123456789"), word.size()));
    if (!as_voltage_unit(bare).empty()) word = bare;  // As in "5uV".
    if (word == "LPS") hints.emplace_back("frame = LPS");
    if (lowercase(word) == "frames") hints.emplace_back("frames");
    if (is_surely_unit(word) && !as_units(word).words.empty()) hints.push_back("unit = " + word);
  }
  return hints;
}

std::string as_voltage_unit(const std::string& word) {
  for (const char* unit : {"V", "mV", "uV", "nV"}) {
    // Case does not count, since no heart gives megavolts.
    if (lowercase(word) == lowercase(unit) || is_same_unit(word, unit)) return unit;
  }
  const bool is_micro = lowercase(word) == "\u00b5v" || lowercase(word) == "\u03bcv";
  return is_micro ? "uV" : "";
}

bool is_plain_word(const std::string& word) {
  static const std::regex plain(
      "(ecg|ekg|egm|electrogram|lead|ch|channel|signal|trace|recording|recorded|observed|data|"
      "value|"
      "amplitude|voltage|potential|vm|pressure|wavelet|unipolar|bipolar|electrode|receiver|point|"
      "position|activation|time|lat|map|header)s?|[vupxyz]");
  return word.size() < longest_line && std::regex_match(word, plain);
}

Statement read_statement(const std::string& line) {
  // Identifiers, dates, settings that change no value, BIOPAC's first lines, and programs' stamps.
  static const std::array harmless{
      keyed("(?:patient|subject)(?:_id)?|date|author|institution|conventions|version|namespace|"
            "neurodata_type|object_id|markups_fiducial_file_version",
            R"((?:[^ -,/:-@\[-^`{-~]+|[\d :./T-]+))"),  // Of all marks, a word has only . _ and -
      keyed("[a-z]+", R"(\d{4}-\d\d-\d\d(?:[ T][\d:.]+Z?)?)"),
      keyed(gain_keys, R"(1(?:\.0*)?)"),
      keyed(offset_keys, R"(0(?:\.0*)?)"),
      keyed("resolution", "-1"),
      form(R"(\S+\.acq|\d+ channels|\d+(\.\d+){2,}(:\w+)?|NIFTI-[12] Image)"),
      keyed("(?:(?:created|generated|saved|written)_(?:by|with)_)?(?:fsl|spm|afni|ants|freesurfer|"
            "mrtrix|(?:simple)?itk|itk_snap|(?:3d_)?slicer|nibabel|matlab|numpy|python)",
            R"((?:version:? |[vr])?(?:\d[\w.]*|\w{3} +\d+ \d{4}|- realigned|- 3d normalized)?)")};
  static const std::regex units =
      keyed("(?:amplitude_|voltage_)?units?|unit_name", R"((?:1(?:\.0*)? )?(.*))");
  static const std::regex frame = keyed("coordinate_system|frame", "(ras|lps)");
  static const std::regex caption =
      keyed("name|title|long_name|standard_name|description|comments?", "(?:no )?(.*)");
  static const std::regex marks(R"([#"'{}\s]+)");
  if (line.size() > longest_line) return {};
  const std::string text(trimmed(std::regex_replace(line, marks, " ")));
  if (std::ranges::any_of(harmless, [&](auto& one) { return std::regex_match(text, one); })) {
    const bool may_state =
        !hints_in(text).empty() || !as_units(tokens_of(text).back()).words.empty();
    return {may_state ? Statement::unknown : Statement::harmless};
  }
  std::smatch found;
  if (std::regex_match(text, found, units)) return as_units(found[1]);
  if (std::regex_match(text, found, frame))
    return {Statement::frame, {}, {lowercase(found.str(1)) == "lps" ? "LPS" : "RAS"}};
  if (std::regex_match(text, found, caption)) return read_statement(found[1]);
  if (Statement sampling = as_sampling(text); sampling.kind != Statement::unknown) return sampling;
  return as_caption(text);
}

std::string without_key_of_names(const std::string& cell) {
  static const std::regex key = keyed(keys_of_names, "");
  const std::size_t sign = cell.find_first_of(":=");
  const bool has_key =
      sign != std::string::npos && std::regex_match(excerpt(cell.substr(0, sign)), key);
  return has_key ? std::string(trimmed(cell.substr(sign + 1))) : cell;
}

bool is_key_of_statement(const std::string& name) {
  const auto takes = [&](const char* value) {
    return read_statement(name + value).kind != Statement::unknown;
  };
  return !takes(" = any") &&
         std::ranges::any_of(std::array{" = 1", " = 0", ": mV", " = LPS"}, takes);
}

bool is_read_elsewhere(const std::string& attribute, bool of_array) {
  static const std::regex of_libraries(
      "CLASS|VERSION|FLAVOR|PYTABLES_FORMAT_VERSION|H5PATH|(DIMENSION|REFERENCE|MATLAB)_\\w+|"
      "_NCProperties|_Netcdf4\\w+|_nc3_strict|NX_class|\\w+_indices|"
      "spacing_mm|origin_mm|adhex_\\w+|Python\\..+");
  static const Words of_arrays{"ancillary_variables", "flag_values", "flag_meanings",
                               "actual_range"};
  // Those of a group point to its arrays.
  if (!of_array && is_pointer(attribute)) return true;
  if (attribute.size() < longest_line && std::regex_match(attribute, of_libraries)) return true;
  // A unit may have an entry for each trace, and a name may say more, so they are remarks too.
  return of_array && !lowercase(attribute).starts_with("unit") && attribute != "NAME" &&
         std::ranges::count(attribute_names, attribute) + std::ranges::count(of_arrays, attribute) >
             0;
}

namespace {

/// An array with more numbers than this, in all or for each row of another, is data of its own.
constexpr double longest_setting = 256;

/// Whether an array of `count` numbers may be the clock or the calibration of `own`: by its name,
/// or by having some numbers for each row or column, though not for each value.
bool may_qualify(const std::string& name, Shape shape, double count, Shape own) {
  static const std::regex of_scale =
      keyed(fmt::format("(?:.*/)?(?:[a-z]+_)?(?:{}|{})", gain_keys, offset_keys), "");
  if (is_time_axis(name) || std::regex_match(excerpt(name, 200), of_scale)) return true;
  for (Shape* one : {&shape, &own}) {
    std::erase(*one, 1);
    std::ranges::sort(*one);
  }
  if (shape.size() < 2 || own.size() != 2 || std::ranges::includes(shape, own)) return false;
  if (std::ranges::all_of(words_of_name(lowercase(name)), is_plain_word)) return false;
  constexpr std::int64_t widest_points = 5;  // Two lists of points share only their width.
  return std::ranges::any_of(own, [&](std::int64_t extent) {
    const double most = extent > widest_points ? longest_setting : 4;  // As in an affine.
    return std::ranges::count(shape, extent) > 0 && count <= most * static_cast<double>(extent);
  });
}

}  // namespace

std::optional<std::int64_t> values_to_read(const std::string& name, const Shape& shape,
                                           bool is_text, const Shape& own) {
  constexpr double most_read = 1 << 20;
  double count = 1;
  for (const std::int64_t extent : shape) count *= static_cast<double>(extent);
  const auto is_its_length = [&](auto extent) { return static_cast<double>(extent) == count; };
  const bool is_array = std::ranges::count_if(shape, [](auto extent) { return extent > 1; }) > 1 ||
                        (count > longest_setting && std::ranges::none_of(own, is_its_length));
  if (is_array && !is_text)
    return may_qualify(name, shape, count, own) ? std::optional<std::int64_t>(0) : std::nullopt;
  return count <= most_read ? static_cast<std::int64_t>(count) : 0;
}

Words rows_of_codes(const std::vector<double>& codes, std::size_t rows) {
  constexpr double micro_sign = 0xb5;
  Words texts(rows);
  for (std::size_t i = 0; i < codes.size() && rows > 0; ++i) {
    const double code = codes[i];
    const bool is_ascii = code > 0 && code < 128;
    if (code != 0)
      texts[i % rows] += is_ascii ? static_cast<char>(code) : (code == micro_sign ? 'u' : '?');
  }
  for (std::string& text : texts) text = std::string(trimmed(text));
  return texts;
}

void take_remarks(const std::vector<Remark>& remarks, const Shape& shape, Metadata& metadata) {
  static const std::regex of_names = keyed(keys_of_names, "");
  Words names;  // A second list of them may only count.
  for (const Remark& remark : remarks) {
    const Words& texts = remark.texts;
    if (is_used(remark, metadata)) continue;
    if (remark.name == own_name_key) {
      metadata.title += with_own_name({}, spelled(texts)).title;
      continue;
    }
    const std::string line = replaced(line_of(remark), "\n", " ");
    const std::string own = unit_in(metadata.attributes);
    if (!own.empty() && lowercase(line).starts_with("unit") && spelled(texts) == own) continue;
    const bool is_list = shape.size() == 2 && texts.size() > 1 &&
                         std::ranges::count(shape, std::ssize(texts)) == 1 &&
                         read_statement(line).kind != Statement::units;
    if (is_list) {
      const char* prefix = remark.may_be_stale ? "attribute " : "";
      metadata.others.push_back({.label = prefix + remark.name, .labels = texts});
    }
    const bool is_of_names = is_list && std::regex_match(excerpt(remark.name), of_names);
    const bool counts =
        is_of_names && count_up(texts) && line.find_last_of("=:") == remark.name.size() + 1;
    if (is_of_names && !counts && names.empty()) names = texts;
    if (!is_of_names || (!counts && texts != names)) metadata.title += line + '\n';
  }
}

Array with_own_name(Array array, const std::string& name) {
  if (!hints_in(name).empty())
    array.title += fmt::format("{}{}\n", own_name_key, replaced(name, "\n", " "));
  return array;
}

Array with_remarks(Array array, const std::vector<Remark>& remarks) {
  Metadata metadata;
  take_remarks(remarks, array.view.shape, metadata);
  return by_labels(decoded(std::move(array), std::move(metadata)));
}

}  // namespace adhex::formats
