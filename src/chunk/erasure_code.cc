#include "chunk/erasure_code.h"
