// Leads as a cardiologist reads them: three to a column, on ruled paper, and all to one scale.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "grid/cells.hpp"

namespace adhex::formats {

/// From a row's samples and values to a drawing's pixels.
struct Plot {
  struct Axis {
    double zero = 0;
    double unit = 1;
    double at(double value) const { return zero + unit * value; }
  };
  Axis across;
  Axis up;

  /// It passes over NaN, and thins out a long row.
  std::string line(const Values& row, std::string_view colour) const;
  std::string band(const Values& low, const Values& high) const;
};

/// In mV. All but the simulated values may be empty.
struct DrawnLead {
  std::string name;
  Values recorded;
  Values simulated;
  Values low;
  Values high;
};

/// `interval` is the ms between two samples.
std::string ecg_paper(const std::string& title, const std::vector<DrawnLead>& leads,
                      double interval);

}  // namespace adhex::formats
