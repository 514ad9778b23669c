adhex_layer(halo adhex_band)
# Lets the compiler vectorise the predictor's choices. No value changes by it.
set_source_files_properties(predictor.cpp PROPERTIES COMPILE_OPTIONS
                            "-O3;-fopenmp-simd;-fno-trapping-math;-mprefer-vector-width=512")
