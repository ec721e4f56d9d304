# Kept records
