// Checks and cuts the equation's parameters, and finds the largest step that they allow.
#pragma once

#include <list>
#include <optional>

#include "model/equation.hpp"
#include "protocol/job.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

class ParameterCutter {
 public:
  /// Sets the parameters of `job`, which has its grid and its fit's settings, and outlives this.
  ParameterCutter(const JobFile& file, ArrayShelf& shelf, Job& job);

  /// Lets a first guess lie outside its bounds, which are only provisional.
  void overlook_bounds() { checks_bounds_ = false; }

  /// Narrows the bounds of "scale" to keep each of its targets inside its own.
  void bound_scale(const ForEachBlock& for_each_block);

  /// Has a fit of "scale" start there, unless it goes on from an earlier one.
  void start_scale_at(double scale) { first_scale_ = scale; }

  /// Returns the parameters that are fields, padded. A fit's are its first guess.
  Fields cut(const Block& block);
  /// For each block, with what cut() gave.
  void find_stable_steps(const Cells& cells, const Fields& guess);

  // These know the blocks that have been cut.
  double stable_step() const { return least_stable_step(0, 0); }
  /// Tells each of the fit's unknowns which way quickens a front.
  void orient_unknowns();
  /// Refuses a plug-in whose claims fail at the job's values, or within the fit's bounds.
  void check_claims();
  /// Empty for a name that the equation lacks.
  Spread spread(const std::string& parameter) const;
  Notes notes() const;

 private:
  /// A parameter that is cut, or the three of the fibre.
  struct Source {
    explicit Source(Field field, const model::ParameterInfo* info = nullptr,
                    fit::Unknown* unknown = nullptr)
        : field(std::move(field)), info(info), unknown(unknown) {}
    std::string input(const std::string& parameter) const {
      return unknown != nullptr ? fit::guess_name(parameter) : parameter;
    }

    Field field;
    const model::ParameterInfo* info;  ///< Null for the fibre.
    fit::Unknown* unknown;
    Tally values;
    Tally borrowed;                ///< How far wall cells looked for a value.
    Tally clamped;                 ///< An earlier fit's values that lay outside this one's bounds.
    std::optional<Field> partner;  ///< The other conductivity, for a FieldSpec::pair.
  };

  Values read(Source& source, const Cells& cells) const;
  /// As the user gave that parameter.
  std::string describe_value(const std::string& parameter, double value) const;
  std::string describe_bounds(const Source& source) const;
  void tune_each_cell(const Source& source, const Cells& cells, Values& values) const;
  void clamp_continued(Source& source, Values& values) const;
  const std::string& bounds_key(const std::string& parameter) const;
  Values read_scalar(Source& source, const Cells& cells) const;
  /// Reads a field again, and counts it in no tally.
  Values read_aside(const Source& source, const Cells& cells) const;
  /// The same as read_scalar(), but for a "scale" that goes on from an earlier fit.
  Values read_guess(Source& source, const Cells& cells) const;
  void cut_fibres(Source& source, const Block& block, Fields& padded) const;
  void open_own_guesses(ArrayShelf& shelf);
  /// `padded` has the fields of the fit that this one continues.
  void cut_own_guesses(const Block& block, const Fields& padded) const;
  bool skews_samples() const;
  bool may_turn_fibres() const;
  Fields at_corner(unsigned corner, Fields guess) const;
  double least_stable_step(unsigned bits, unsigned values) const;

  const JobFile& file_;
  Job& job_;
  bool checks_bounds_ = true;
  std::optional<double> first_scale_;
  std::list<Source> sources_;
  std::map<std::string, Source> continued_;  ///< Of FitSpec::continued.
  std::map<std::string, Field> own_;         ///< Of FitSpec::own_guesses.
  Notes on_own_guesses_;
  /// At each corner of a fit's bounds, where bit u puts unknown u at its lower one.
  std::vector<model::StepLimit> stable_;
  std::mutex stable_mutex_;
};

}  // namespace adhex::setup
